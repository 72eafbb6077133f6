/* The parts of the codec that every probe passes. _packets.pyi documents them. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { HEADER = 40, SOURCE = 8, DESTINATION = 24, ADDRESS = 16, MIN_MTU = 1280, ICMP_HEADER = 8 };
enum { TCP = 6, UDP = 17, ICMPV6 = 58, PACKET_TOO_BIG = 2, ECHO_REQUEST = 128 };
enum { UDP_PROBE, ECHO, TCP_PROBE, BIG_ECHO, TOO_BIG, NO_PROBE };

static uint32_t half(const uint8_t *bytes) { return bytes[0] << 8 | bytes[1]; }
static uint32_t word(const uint8_t *bytes) { return half(bytes) << 16 | half(bytes + 2); }

static void put_half(uint8_t *bytes, uint32_t value) {
    bytes[0] = value >> 8;
    bytes[1] = value;
}

/* Of the transport segment, whose own checksum field makes it 0 when it is intact. */
static uint32_t checksum(const uint8_t *packet, Py_ssize_t size) {
    uint64_t sum = packet[6] + size - HEADER + (size & 1 ? packet[size - 1] << 8 : 0);
    for (Py_ssize_t at = SOURCE; at + 1 < size; at += 2) sum += half(packet + at);
    return (0xFFFF - sum % 0xFFFF) % 0xFFFF;
}

static int kind_of(const uint8_t *packet, Py_ssize_t size) {
    const uint8_t *segment = packet + HEADER;
    Py_ssize_t length = size - HEADER;
    if (length < 8 || packet[0] >> 4 != 6 || half(packet + 4) != length || checksum(packet, size))
        return NO_PROBE;
    if (packet[6] == UDP && half(segment + 4) == length && half(segment + 6)) return UDP_PROBE;
    if (packet[6] == TCP && length >= 20) return TCP_PROBE;
    if (packet[6] == ICMPV6 && segment[0] == ECHO_REQUEST) return size > MIN_MTU ? BIG_ECHO : ECHO;
    return packet[6] == ICMPV6 && segment[0] == PACKET_TOO_BIG ? TOO_BIG : NO_PROBE;
}

static PyObject *read_probe(PyObject *Py_UNUSED(module), PyObject *args) {
    const uint8_t *packet;
    Py_ssize_t size, address = ADDRESS;
    if (!PyArg_ParseTuple(args, "y#", &packet, &size)) return NULL;
    int kind = kind_of(packet, size);
    if (kind == NO_PROBE) Py_RETURN_NONE;
    return Py_BuildValue("y#iy#IIi", packet + SOURCE, address, kind, packet + DESTINATION, address,
                         word(packet) & 0xFFFFF, word(packet + HEADER), packet[7]);
}

static PyObject *quote(PyObject *Py_UNUSED(module), PyObject *args) {
    const char *packet;
    Py_ssize_t size, most = MIN_MTU - HEADER - ICMP_HEADER;
    unsigned int label, hop_limit;
    if (!PyArg_ParseTuple(args, "y#II", &packet, &size, &label, &hop_limit)) return NULL;
    if (size < HEADER) return PyErr_Format(PyExc_ValueError, "not an IPv6 packet");
    PyObject *result = PyBytes_FromStringAndSize(packet, size < most ? size : most);
    if (!result) return NULL;
    uint8_t *copy = (uint8_t *)PyBytes_AS_STRING(result);
    copy[1] = (copy[1] & 0xF0) | (label >> 16 & 0x0F);
    put_half(copy + 2, label);
    copy[7] = hop_limit;
    return result;
}

static PyObject *icmpv6(PyObject *Py_UNUSED(module), PyObject *args) {
    const char *source, *probe, *body;
    Py_ssize_t source_size, probe_size, size;
    unsigned char hop_limit, type, code;
    if (!PyArg_ParseTuple(args, "y#y#bbby#", &source, &source_size, &probe, &probe_size,
                          &hop_limit, &type, &code, &body, &size))
        return NULL;
    if (source_size != ADDRESS || probe_size < HEADER || size + 4 > 0xFFFF)
        return PyErr_Format(PyExc_ValueError, "not an address, a packet and a body");
    PyObject *result = PyBytes_FromStringAndSize(NULL, HEADER + 4 + size);
    if (!result) return NULL;
    uint8_t *packet = (uint8_t *)PyBytes_AS_STRING(result);
    memcpy(packet, (uint8_t[]){6 << 4, 0, 0, 0, 0, 0, ICMPV6, hop_limit}, SOURCE);
    put_half(packet + 4, 4 + size);
    memcpy(packet + SOURCE, source, ADDRESS);
    memcpy(packet + DESTINATION, probe + SOURCE, ADDRESS);
    memcpy(packet + HEADER, (uint8_t[]){type, code, 0, 0}, 4);
    memcpy(packet + HEADER + 4, body, size);
    put_half(packet + HEADER + 2, checksum(packet, HEADER + 4 + size));
    return result;
}

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, .m_name = "_packets", .m_size = -1,
    .m_methods = (PyMethodDef[]){{"read_probe", read_probe, METH_VARARGS, NULL},
                                 {"quote", quote, METH_VARARGS, NULL},
                                 {"icmpv6", icmpv6, METH_VARARGS, NULL},
                                 {0}},
};

PyMODINIT_FUNC PyInit__packets(void) { return PyModule_Create(&definition); }
