/* Receiving and sending a host's datagrams in batches. _datagrams.pyi documents the interface. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <arpa/inet.h>
#include <sys/epoll.h>
#include <sys/socket.h>

enum { BATCH = 64, MAX_BYTES = 0x10000, MAX_SOCKETS = 64 };

static PyObject *describe(struct mmsghdr *message) {
    const struct sockaddr_in *from = message->msg_hdr.msg_name;
    const struct cmsghdr *stamp = CMSG_FIRSTHDR(&message->msg_hdr);
    if (!stamp) return PyErr_Format(PyExc_OSError, "a datagram came without its time");
    struct timespec at;
    memcpy(&at, CMSG_DATA(stamp), sizeof at);
    return Py_BuildValue("y#Ld", message->msg_hdr.msg_iov->iov_base, (Py_ssize_t)message->msg_len,
                         (long long)ntohl(from->sin_addr.s_addr) << 16 | ntohs(from->sin_port),
                         at.tv_sec + at.tv_nsec * 1e-9);
}

static PyObject *receive(PyObject *Py_UNUSED(module), PyObject *args) {
    /* The GIL is held throughout, so these can be shared. */
    static char data[BATCH][MAX_BYTES];
    static _Alignas(struct cmsghdr) char stamps[BATCH][CMSG_SPACE(sizeof(struct timespec))];
    struct sockaddr_in senders[BATCH];
    struct iovec buffers[BATCH];
    struct mmsghdr messages[BATCH];
    struct epoll_event ready[MAX_SOCKETS];
    int poll;
    if (!PyArg_ParseTuple(args, "i", &poll)) return NULL;
    int sockets = epoll_wait(poll, ready, MAX_SOCKETS, 0), used = BATCH;
    if (sockets < 0) return PyErr_SetFromErrno(PyExc_OSError);
    PyObject *list = PyList_New(0);
    for (int s = 0; list && s < sockets; s++) {
        for (int i = 0; i < used; i++) {
            buffers[i] = (struct iovec){data[i], MAX_BYTES};
            messages[i].msg_hdr = (struct msghdr){
                .msg_name = &senders[i], .msg_namelen = sizeof senders[i],
                .msg_iov = &buffers[i], .msg_iovlen = 1,
                .msg_control = stamps[i], .msg_controllen = sizeof stamps[i]};
        }
        used = recvmmsg(ready[s].data.fd, messages, BATCH, MSG_DONTWAIT, NULL);
        if (used < 0 && errno != EAGAIN) {
            PyErr_SetFromErrno(PyExc_OSError);
            Py_CLEAR(list);
        }
        for (int i = 0; list && i < used; i++) {
            PyObject *datagram = describe(&messages[i]);
            if (!datagram || PyList_Append(list, datagram) < 0) Py_CLEAR(list);
            Py_XDECREF(datagram);
        }
    }
    return list;
}

typedef struct {
    double due_s;
    unsigned long long order, to;
    PyObject *data;
} Letter;

typedef struct {
    PyObject_HEAD
    Letter *heap;
    Py_ssize_t count, room;
    unsigned long long letters;
    int socket;
} Outbox;

static int is_before(const Letter *a, const Letter *b) {
    return a->due_s < b->due_s || (a->due_s == b->due_s && a->order < b->order);
}

static PyObject *put(Outbox *self, PyObject *args) {
    Letter letter = {.order = self->letters++};
    if (!PyArg_ParseTuple(args, "dSK", &letter.due_s, &letter.data, &letter.to)) return NULL;
    if (self->count == self->room) {
        Letter *larger = PyMem_Realloc(self->heap, (2 * self->room + BATCH) * sizeof(Letter));
        if (!larger) return PyErr_NoMemory();
        self->heap = larger;
        self->room = 2 * self->room + BATCH;
    }
    Py_INCREF(letter.data);
    Py_ssize_t at = self->count++;
    for (; at && is_before(&letter, &self->heap[(at - 1) / 2]); at = (at - 1) / 2)
        self->heap[at] = self->heap[(at - 1) / 2];
    self->heap[at] = letter;
    Py_RETURN_NONE;
}

static Letter pop(Outbox *self) {
    Letter *heap = self->heap, first = heap[0], last = heap[--self->count];
    Py_ssize_t at = 0;
    for (Py_ssize_t child; (child = 2 * at + 1) < self->count; at = child) {
        child += child + 1 < self->count && is_before(&heap[child + 1], &heap[child]);
        if (!is_before(&heap[child], &last)) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

static PyObject *send_due(Outbox *self, PyObject *args) {
    PyObject *held[BATCH];
    struct sockaddr_in receivers[BATCH];
    struct iovec buffers[BATCH];
    struct mmsghdr messages[BATCH];
    double now_s;
    long failed = 0;
    if (!PyArg_ParseTuple(args, "d", &now_s)) return NULL;
    while (self->count && self->heap->due_s <= now_s) {
        int count = 0;
        for (; count < BATCH && self->count && self->heap->due_s <= now_s; count++) {
            Letter letter = pop(self);
            held[count] = letter.data;
            receivers[count] = (struct sockaddr_in){
                .sin_family = AF_INET, .sin_port = htons(letter.to & 0xFFFF),
                .sin_addr.s_addr = htonl(letter.to >> 16)};
            buffers[count] =
                (struct iovec){PyBytes_AS_STRING(letter.data), PyBytes_GET_SIZE(letter.data)};
            messages[count].msg_hdr = (struct msghdr){
                .msg_name = &receivers[count], .msg_namelen = sizeof receivers[count],
                .msg_iov = &buffers[count], .msg_iovlen = 1};
        }
        for (int done = 0; done < count;) {
            int sent = sendmmsg(self->socket, messages + done, count - done, 0);
            if (sent > 0) done += sent;
            else if (errno != EINTR) done++, failed++;
        }
        while (count) Py_DECREF(held[--count]);
    }
    return PyLong_FromLong(failed);
}

static PyObject *due_s(Outbox *self, void *Py_UNUSED(closure)) {
    return PyFloat_FromDouble(self->count ? self->heap->due_s : INFINITY);
}

static Py_ssize_t length(Outbox *self) { return self->count; }

static int initialise(Outbox *self, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    return PyArg_ParseTuple(args, "i", &self->socket) ? 0 : -1;
}

static void release(Outbox *self) {
    while (self->count) Py_DECREF(self->heap[--self->count].data);
    PyMem_Free(self->heap);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject OutboxType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "hopfleet.lab.emulator._datagrams.Outbox",
    .tp_basicsize = sizeof(Outbox),
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)initialise,
    .tp_dealloc = (destructor)release,
    .tp_as_sequence = &(PySequenceMethods){.sq_length = (lenfunc)length},
    .tp_getset = (PyGetSetDef[]){{"due_s", (getter)due_s, NULL, NULL, NULL}, {0}},
    .tp_methods = (PyMethodDef[]){{"put", (PyCFunction)put, METH_VARARGS, NULL},
                                  {"send_due", (PyCFunction)send_due, METH_VARARGS, NULL},
                                  {0}},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_datagrams", .m_size = -1,
    .m_methods = (PyMethodDef[]){{"receive", receive, METH_VARARGS, NULL}, {0}},
};

PyMODINIT_FUNC PyInit__datagrams(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &OutboxType) < 0) Py_CLEAR(module);
    return module;
}
