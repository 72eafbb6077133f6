/* The timer behind fence.py. Python's own signal handlers run too late: between bytecodes. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define FENCE_SIGNAL (SIGRTMIN + 3)
#ifndef sigev_notify_thread_id
#define sigev_notify_thread_id _sigev_un._tid
#endif

static volatile sig_atomic_t dead_end; /* not a socket, so a send through it fails */

static void close_gate(int signal, siginfo_t *info, void *context) {
    int saved = errno;
    if (info->si_code == SI_TIMER)
        dup3(dead_end, info->si_value.sival_int, O_CLOEXEC);
    errno = saved;
}

static PyObject *arm(PyObject *module, PyObject *args) {
    int socket, gate, closed;
    long long deadline_ns;
    if (!PyArg_ParseTuple(args, "iiiL", &socket, &gate, &closed, &deadline_ns))
        return NULL;
    dead_end = closed;

    /* Aimed at this thread, which then cannot run on past the deadline without handling it. */
    struct sigevent event = {
        .sigev_notify = SIGEV_THREAD_ID, .sigev_signo = FENCE_SIGNAL, .sigev_value.sival_int = gate};
    event.sigev_notify_thread_id = syscall(SYS_gettid);
    struct itimerspec when = {.it_value = {deadline_ns / 1000000000, deadline_ns % 1000000000}};
    timer_t timer;
    if (dup3(socket, gate, O_CLOEXEC) < 0 || timer_create(CLOCK_BOOTTIME, &event, &timer) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    if (timer_settime(timer, TIMER_ABSTIME, &when, NULL) < 0) {
        PyErr_SetFromErrno(PyExc_OSError);
        timer_delete(timer);
        return NULL;
    }
    return PyLong_FromSsize_t((intptr_t)timer);
}

static PyObject *disarm(PyObject *module, PyObject *args) {
    Py_ssize_t timer;
    if (!PyArg_ParseTuple(args, "n", &timer))
        return NULL;
    if (timer_delete((timer_t)timer) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"arm", arm, METH_VARARGS, "Make `gate` a copy of `socket` now, and of `closed` at the deadline."},
    {"disarm", disarm, METH_VARARGS, "Delete the timer that `arm` returned."},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fence", NULL, -1, methods};

PyMODINIT_FUNC PyInit__fence(void) {
    struct sigaction action = {.sa_sigaction = close_gate, .sa_flags = SA_SIGINFO | SA_RESTART};
    if (sigaction(FENCE_SIGNAL, &action, NULL) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    return PyModule_Create(&definition);
}
