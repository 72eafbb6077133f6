/* A thread that sends each packet at its time, and never after its deadline, and a bell that wakes
 * the interpreter only when it has work. A wake-up of that costs ten times the thread's.
 * _pacer.pyi documents the module. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <structmember.h>

#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define FENCE_SIGNAL (SIGRTMIN + 3)
#ifndef sigev_notify_thread_id
#define sigev_notify_thread_id _sigev_un._tid
#endif

enum { STACK_BYTES = 256 << 10, MAX_PACKET_BYTES = 9216, READ_AT_ONCE = 8 };

typedef struct Packet {
    struct Packet *next; /* once it is finished */
    long long ticket;
    double at, deadline; /* once it is finished, `at` is when that was */
    int error;
    size_t to_size, size;
    _Alignas(struct sockaddr_storage) char bytes[]; /* the socket address, then the packet */
} Packet;

typedef struct {
    PyObject_HEAD
    int socket, gate, alarm;
    int bell, takeable, timer, receiver; /* the first is an epoll of the others */
    int ring_after, running;
    double ring_at;
    pthread_t thread;
    pthread_mutex_t lock; /* of what follows */
    Packet **heap, *finished, **last;
    size_t waiting, room;
    int untaken, stopping, failure, listening;
    double listen_at; /* infinite unless the thread is to begin `listening` */
} Pacer;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static struct itimerspec once(double at) {
    at = at < 1e-6 ? 1e-6 : at > 1e12 ? 1e12 : at; /* zero would disarm */
    return (struct itimerspec){.it_value = {(time_t)at, (long)((at - (time_t)at) * 1e9)}};
}

static void set_alarm(Pacer *self, double at) {
    struct itimerspec when = once(at);
    timerfd_settime(self->alarm, TFD_TIMER_ABSTIME, &when, NULL);
}

static void set_next_alarm(Pacer *self) {
    set_alarm(self, self->waiting ? fmin(self->heap[0]->at, self->listen_at) : self->listen_at);
}

static int watch(Pacer *self, int operation, int file, int wanted) {
    return epoll_ctl(self->bell, operation, file, &(struct epoll_event){wanted ? EPOLLIN : 0});
}

static void set_listening(Pacer *self, int wanted) {
    if (wanted != self->listening)
        watch(self, EPOLL_CTL_MOD, self->receiver, self->listening = wanted);
}

static int precedes(const Packet *a, const Packet *b) {
    return a->at < b->at || (a->at == b->at && a->ticket < b->ticket);
}

static void push(Pacer *self, Packet *packet) {
    size_t place = self->waiting++;
    for (; place && precedes(packet, self->heap[(place - 1) / 2]); place = (place - 1) / 2)
        self->heap[place] = self->heap[(place - 1) / 2];
    self->heap[place] = packet;
}

static Packet *pop(Pacer *self) {
    Packet **heap = self->heap, *first = heap[0], *moved = heap[--self->waiting];
    size_t place = 0;
    for (size_t child = 1; child < self->waiting; place = child, child = 2 * child + 1) {
        child += child + 1 < self->waiting && precedes(heap[child + 1], heap[child]);
        if (!precedes(heap[child], moved))
            break;
        heap[place] = heap[child];
    }
    heap[place] = moved;
    return first;
}

/* The fence. Packets leave through the gate, a copy of the socket that a timer replaces at the
 * deadline with a file that is no socket. The timer's signal is aimed at the sending thread, so if
 * that was paused after reading the clock, it runs this handler before it can send. */
static void close_gate(int signal, siginfo_t *info, void *context) {
    int saved = errno;
    if (info->si_code == SI_TIMER) {
        Pacer *self = info->si_value.sival_ptr;
        dup3(self->takeable, self->gate, O_CLOEXEC);
    }
    errno = saved;
}

static int send_fenced(Pacer *self, timer_t fence, Packet *packet) {
    struct itimerspec when = once(packet->deadline);
    if (timer_settime(fence, TIMER_ABSTIME, &when, NULL) < 0 ||
        dup3(self->socket, self->gate, O_CLOEXEC) < 0)
        return errno;
    if (!((packet->at = now()) < packet->deadline))
        return ETIME;
    const struct sockaddr *to = (const struct sockaddr *)packet->bytes;
    if (sendto(self->gate, packet->bytes + packet->to_size, packet->size, 0, to, packet->to_size) < 0)
        return errno == ENOTSOCK ? ETIME : errno;
    return 0;
}

/* The lock is held while sending, so no reply can be read before its probe can be taken. */
static void send_due(Pacer *self, timer_t fence) {
    if (self->listen_at <= now())
        self->listen_at = INFINITY, set_listening(self, 1);
    while (self->waiting && self->heap[0]->at <= now()) {
        Packet *packet = *self->last = pop(self);
        self->last = &packet->next;
        packet->error = send_fenced(self, fence, packet);
        if (++self->untaken == self->ring_after || packet->error)
            eventfd_write(self->takeable, 1);
        if (self->untaken == self->ring_after)
            break; /* so that the replies to a burst can be read */
    }
    timer_settime(fence, 0, &(struct itimerspec){0}, NULL);
    if (self->waiting || self->listen_at < INFINITY)
        set_next_alarm(self);
}

static void *pace(void *argument) {
    Pacer *self = argument;
    sigset_t others;
    sigfillset(&others);
    sigdelset(&others, FENCE_SIGNAL);
    pthread_sigmask(SIG_SETMASK, &others, NULL);
    struct sigevent event = {
        .sigev_notify = SIGEV_THREAD_ID, .sigev_signo = FENCE_SIGNAL, .sigev_value.sival_ptr = self};
    event.sigev_notify_thread_id = syscall(SYS_gettid);
    timer_t fence;
    int failure = timer_create(CLOCK_BOOTTIME, &event, &fence) < 0 ? errno : 0;
    if (failure) {
        pthread_mutex_lock(&self->lock);
        self->failure = failure;
        pthread_mutex_unlock(&self->lock);
        eventfd_write(self->takeable, 1);
        return NULL;
    }
    for (int stopping = 0; !stopping;) {
        uint64_t rings;
        if (read(self->alarm, &rings, sizeof rings) < 0)
            continue;
        pthread_mutex_lock(&self->lock);
        if (!(stopping = self->stopping))
            send_due(self, fence);
        pthread_mutex_unlock(&self->lock);
    }
    timer_delete(fence);
    return NULL;
}

static void free_chain(Packet *packet) {
    for (Packet *next; packet; packet = next) {
        next = packet->next;
        free(packet);
    }
}

static PyObject *Pacer_close(Pacer *self, PyObject *unused) {
    if (self->running) {
        pthread_mutex_lock(&self->lock);
        self->running = 0, self->stopping = 1;
        set_alarm(self, 0);
        pthread_mutex_unlock(&self->lock);
        pthread_join(self->thread, NULL);
    }
    int *files[] = {&self->socket, &self->gate, &self->alarm, &self->bell, &self->takeable, &self->timer};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(files); *files[i++] = -1)
        if (*files[i] >= 0)
            close(*files[i]);
    Py_RETURN_NONE;
}

static void Pacer_dealloc(Pacer *self) {
    Py_DECREF(Pacer_close(self, NULL));
    while (self->waiting)
        free(self->heap[--self->waiting]);
    free(self->heap);
    free_chain(self->finished);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *Pacer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int socket, ring_after, receiver = -1;
    Pacer *self;
    if (!PyArg_ParseTuple(args, "ii|i", &socket, &ring_after, &receiver) ||
        !(self = (Pacer *)type->tp_alloc(type, 0)))
        return NULL;
    self->socket = self->gate = self->alarm = self->bell = self->takeable = self->timer = -1;
    self->receiver = receiver < 0 ? socket : receiver, self->ring_at = self->listen_at = INFINITY;
    self->ring_after = ring_after, self->last = &self->finished;
    pthread_mutex_init(&self->lock, NULL);
    if ((self->socket = fcntl(socket, F_DUPFD_CLOEXEC, 0)) >= 0 &&
        (self->gate = fcntl(socket, F_DUPFD_CLOEXEC, 0)) >= 0 &&
        (self->alarm = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) >= 0 &&
        (self->timer = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) >= 0 &&
        (self->takeable = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) >= 0 &&
        (self->bell = epoll_create1(EPOLL_CLOEXEC)) >= 0 &&
        !watch(self, EPOLL_CTL_ADD, self->timer, 1) &&
        !watch(self, EPOLL_CTL_ADD, self->takeable, 1) &&
        !watch(self, EPOLL_CTL_ADD, self->receiver, 0)) {
        pthread_attr_t small;
        pthread_attr_init(&small);
        pthread_attr_setstacksize(&small, STACK_BYTES);
        self->running = !(errno = pthread_create(&self->thread, &small, pace, self));
    }
    if (!self->running) {
        PyErr_SetFromErrno(PyExc_OSError);
        Py_CLEAR(self);
    }
    return (PyObject *)self;
}

static PyObject *Pacer_add(Pacer *self, PyObject *args) {
    long long ticket;
    double at, deadline;
    const char *bytes, *to;
    Py_ssize_t size, to_size;
    if (!PyArg_ParseTuple(args, "Ly#y#dd", &ticket, &bytes, &size, &to, &to_size, &at, &deadline))
        return NULL;
    Packet *packet = malloc(sizeof(Packet) + to_size + size);
    if (!packet)
        return PyErr_NoMemory();
    *packet = (Packet){NULL, ticket, at, deadline, 0, to_size, size};
    memcpy(packet->bytes, to, to_size);
    memcpy(packet->bytes + to_size, bytes, size);

    pthread_mutex_lock(&self->lock);
    Packet **grown;
    size_t room = 2 * self->room + 16;
    if (self->waiting == self->room && (grown = realloc(self->heap, room * sizeof *grown)))
        self->heap = grown, self->room = room;
    int fits = self->waiting < self->room;
    if (fits) {
        push(self, packet);
        if (self->heap[0] == packet)
            set_next_alarm(self);
    }
    pthread_mutex_unlock(&self->lock);
    if (fits)
        Py_RETURN_NONE;
    free(packet);
    return PyErr_NoMemory();
}

static PyObject *Pacer_ring(Pacer *self, PyObject *args) {
    double at, listen_at;
    if (!PyArg_ParseTuple(args, "dd", &at, &listen_at))
        return NULL;
    if (at != self->ring_at) {
        struct itimerspec when = once(self->ring_at = at);
        timerfd_settime(self->timer, TFD_TIMER_ABSTIME, &when, NULL);
    }
    pthread_mutex_lock(&self->lock);
    set_listening(self, listen_at <= now());
    if ((listen_at = self->listening ? INFINITY : listen_at) != self->listen_at)
        self->listen_at = listen_at, set_next_alarm(self);
    pthread_mutex_unlock(&self->lock);
    Py_RETURN_NONE;
}

static PyObject *Pacer_take(Pacer *self, PyObject *unused) {
    eventfd_read(self->takeable, &(eventfd_t){0});
    pthread_mutex_lock(&self->lock);
    Packet *first = self->finished;
    int count = self->untaken, failure = self->failure;
    self->finished = NULL, self->last = &self->finished, self->untaken = 0;
    pthread_mutex_unlock(&self->lock);

    PyObject *list = failure ? (errno = failure, PyErr_SetFromErrno(PyExc_OSError)) : PyList_New(count);
    Py_ssize_t place = 0;
    for (Packet *packet = first; list && packet; packet = packet->next) {
        PyObject *row = Py_BuildValue("Ldi", packet->ticket, packet->at, packet->error);
        if (row)
            PyList_SET_ITEM(list, place++, row);
        else
            Py_CLEAR(list);
    }
    free_chain(first);
    return list;
}

/* The interpreter's lock, which it keeps, guards the buffers. */
static PyObject *receive(PyObject *module, PyObject *args) {
    static char bytes[READ_AT_ONCE][MAX_PACKET_BYTES];
    _Alignas(struct cmsghdr) char stamps[READ_AT_ONCE][CMSG_SPACE(sizeof(struct timespec))];
    struct iovec parts[READ_AT_ONCE];
    struct mmsghdr messages[READ_AT_ONCE];
    int socket, left;
    PyObject *list = PyArg_ParseTuple(args, "ii", &socket, &left) ? PyList_New(0) : NULL;
    for (int count = READ_AT_ONCE; list && left > 0 && count == READ_AT_ONCE; left -= count) {
        for (int i = 0; i < READ_AT_ONCE; i++) {
            parts[i] = (struct iovec){bytes[i], MAX_PACKET_BYTES};
            messages[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1,
                                                  .msg_control = stamps[i], .msg_controllen = sizeof *stamps};
        }
        count = recvmmsg(socket, messages, Py_MIN(left, READ_AT_ONCE), MSG_DONTWAIT, NULL);
        if (count < 0 && errno != EAGAIN)
            Py_SETREF(list, PyErr_SetFromErrno(PyExc_OSError));
        for (int i = 0; list && i < count; i++) {
            struct timespec at = {0};
            if (CMSG_FIRSTHDR(&messages[i].msg_hdr))
                memcpy(&at, CMSG_DATA(CMSG_FIRSTHDR(&messages[i].msg_hdr)), sizeof at);
            PyObject *row = Py_BuildValue("y#L", bytes[i], (Py_ssize_t)messages[i].msg_len,
                                          at.tv_sec * 1000000000LL + at.tv_nsec);
            if (!row || PyList_Append(list, row) < 0)
                Py_CLEAR(list);
            Py_XDECREF(row);
        }
    }
    return list;
}

static PyMethodDef functions[] = {{"receive", receive, METH_VARARGS}, {NULL}};

static PyMethodDef methods[] = {
    {"ring", (PyCFunction)Pacer_ring, METH_VARARGS},
    {"add", (PyCFunction)Pacer_add, METH_VARARGS},
    {"take", (PyCFunction)Pacer_take, METH_NOARGS},
    {"close", (PyCFunction)Pacer_close, METH_NOARGS},
    {NULL},
};

static PyMemberDef members[] = {{"bell", T_INT, offsetof(Pacer, bell), READONLY}, {NULL}};

static PyTypeObject PacerType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "hopfleet.agent._pacer.Pacer",
    .tp_basicsize = sizeof(Pacer),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = Pacer_new,
    .tp_dealloc = (destructor)Pacer_dealloc,
    .tp_methods = methods,
    .tp_members = members,
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_pacer", NULL, -1, functions};

PyMODINIT_FUNC PyInit__pacer(void) {
    struct sigaction action = {.sa_sigaction = close_gate, .sa_flags = SA_SIGINFO | SA_RESTART};
    if (sigaction(FENCE_SIGNAL, &action, NULL) < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *module = PyModule_Create(&definition);
    if (module && (PyModule_AddType(module, &PacerType) < 0 ||
                   PyModule_AddIntMacro(module, MAX_PACKET_BYTES) < 0))
        Py_CLEAR(module);
    return module;
}
