"""Traces in short form: a letter is a router, `*` a silence, `T` the target's answer, `t` a Time
Exceeded from its address, `_` a link-local one, and `x!` a refusal."""

from collections import Counter

import pytest

from hopfleet.core.addresses import parse
from hopfleet.core.probes import ADDRESS_UNREACHABLE, PORT_UNREACHABLE, Method, Outcome, Result
from hopfleet.evidence import ends

TARGET = parse("3fff:1::1")
ADDRESSES = {name: parse(f"2001:db8:{n + 1}::1") for n, name in enumerate("abcdefgh")}
ADDRESSES |= {"B": parse("2001:db8:3::"), "_": parse("fe80::1"), "t": TARGET}  # B faces c
NAMES = {address: name for name, address in ADDRESSES.items()}
SILENCE = " *" * 9


def results(text, alike=()):
    """The replies to the `alike` hops come back as those of the hop before do."""
    for hop, word in enumerate(text.split(), 1):
        probe, back = (hop, Method.UDP, TARGET, 0, hop), 64 - hop + (hop in alike)
        if word == "*":
            yield Result(*probe, Outcome.UNANSWERED)
        elif word == "T":
            quoted = 1 + (hop in alike)
            yield Result(*probe, Outcome.UNREACHABLE, TARGET, 1, PORT_UNREACHABLE, quoted, back)
        elif word.endswith("!"):
            sender = ADDRESSES[word[0]]
            yield Result(*probe, Outcome.UNREACHABLE, sender, 1, ADDRESS_UNREACHABLE, 1, back)
        else:
            back = 64 - min(hop, text.lower().split().index(word.lower()) + 1)
            yield Result(*probe, Outcome.TIME_EXCEEDED, ADDRESSES[word], 1, 0, 1, back)


def told(verdict):
    end, candidates = verdict.end, "".join(NAMES[each] for each in verdict.candidates)
    words = end.ending.name.lower(), NAMES.get(end.last_hop), end.hop, verdict.basis.name.lower()
    return " ".join(map(str, filter(None, (*words, candidates))))


@pytest.mark.parametrize(
    ("text", "verdict"),
    [
        ("a b T", "reached b 2 quoted"),
        ("a b * T", "reached b 2 single"),
        ("a b t T", "reached t 3 quoted"),
        ("a b" + SILENCE, "dark b 2 single"),
        ("a b t" + SILENCE, "dark t 3 likely tb"),
        ("a b c b c d" + SILENCE, "dark d 6 single"),
        ("a" + " _" * 12 + " b T", "reached b 14 quoted"),
        ("a b b!", "unreachable b 2 single"),
        ("a b c!", "unreachable c 3 single"),
        ("a b" + " c B" * 5 + " c", "loop c 3 likely cB"),
        ("a b" + " d e" * 5 + " d", "inconclusive ambiguous de"),
        ("a" + " _" * 45, "inconclusive ambiguous"),
        (SILENCE, "no_reply single"),
    ],
)
def test_a_trace_ends_with_its_last_result_and_no_sooner(text, verdict):
    met = list(results(text))
    for each in met[3::2] if " d e" in text else ():  # as if `e` were the router of `b`
        each.reply_hop_limit = met[1].reply_hop_limit
    assert not any(ends.has_ended(ends.read(0, TARGET, met[:n])) for n in range(len(met)))
    assert ends.has_ended(trace := ends.read(0, TARGET, met))
    assert told(ends.verdict(trace)) == verdict


@pytest.mark.parametrize(
    ("text", "verdict"),
    [("a b t T", "reached b 2 quoted"), ("a b c d!", "unreachable d 4 likely dc")],
)
def test_two_replies_that_come_back_alike_may_be_of_one_node(text, verdict):
    assert told(ends.verdict(ends.read(0, TARGET, results(text, alike=[4])))) == verdict


def test_replies_from_further_on_show_that_a_loop_ends_in_a_new_router():
    trace = ends.read(0, TARGET, results("a b" + " d e" * 6))
    assert told(ends.verdict(trace)) == "loop e 4 single"


def test_other_paths_decide_a_loop_through_a_silent_router():
    trace = ends.read(0, TARGET, results("a b" + " * B" * 7))
    assert trace.turn == range(3, 5)
    assert told(ends.verdict(trace)) == "inconclusive ambiguous bB"
    at_b = ends.verdict(trace, lambda address: Counter([2] * (NAMES[address] == "b")))
    assert told(at_b) == "loop b 2 likely bB"
