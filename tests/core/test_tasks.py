from hopfleet.core.tasks import Future, Group, Tasks


def test_tasks_wake_in_the_order_in_which_they_came_to_wait():
    tasks, first, second, woken = Tasks(), Future(), Future(), []

    async def wait(name, *futures):
        for future in futures:
            value = await future
            woken.append((name, value))

    for name, futures in {"a": [first], "b": [first, second], "c": [first], "d": [second]}.items():
        tasks.spawn(wait(name, *futures))
    for future, value in (first, 1), (first, 1), (second, 2):
        tasks.run(100)
        tasks.resolve(future, value)
    tasks.run(100)
    assert woken == [("a", 1), ("b", 1), ("c", 1), ("d", 2), ("b", 2)]


def test_a_group_finishes_only_after_the_tasks_that_its_tasks_start():
    tasks, alarm = Tasks(), Future()
    group = Group(tasks)

    async def child():
        await alarm

    async def parent():
        group.start(child())

    group.start(parent())
    finish = tasks.spawn(group.finish())
    tasks.run(100)
    assert not finish.done
    tasks.resolve(alarm, None)
    tasks.run(100)
    assert finish.done
