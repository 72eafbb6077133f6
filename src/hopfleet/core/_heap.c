/* An allocator for Python's small objects, in processes that mostly wait for memory.
 *
 * Python's own keeps a list of free blocks in each pool of 16 KB. In a heap of gigabytes nearly every
 * pool is full, so each release misses the cache at a pool's header and at its neighbours', and the
 * next block to be taken is a cold one. Here each size has one list, whose head was released last and
 * so is still in the cache. It all lies on huge pages. See journal/speed/waiting-for-memory.md. */
#include <Python.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

enum { GRAIN = 16, LARGEST = 1024, CHUNK = 64 << 10, HUGE_PAGE = 2 << 20, STEP = 64 << 20 };
#define RESERVED ((size_t)64 << 30) /* of addresses, past which Python's own allocator takes over */

static PyMemAllocatorEx usual; /* for larger objects, and for those that are older than this heap */
static char *start, *top;
static size_t length;
static unsigned char grains_in[RESERVED / CHUNK]; /* the size of each chunk's blocks */
static struct Size { void *released; char *next, *end; } sizes[LARGEST / GRAIN + 1];

/* Larger objects are `malloc`'s. Its heap grows in steps too. */
static void follow_malloc(void) {
    static uintptr_t advised;
    uintptr_t end = (uintptr_t)sbrk(0) / HUGE_PAGE * HUGE_PAGE;
    if (advised && end > advised) madvise((void *)advised, end - advised, MADV_HUGEPAGE);
    advised = end;
}

static int add_chunk(size_t grains) {
    size_t used = top - start, bytes = grains * GRAIN;
    if (used == length || (used % STEP == 0 && mprotect(top, STEP, PROT_READ | PROT_WRITE))) return 0;
    follow_malloc();
    grains_in[used / CHUNK] = grains;
    sizes[grains].next = top, sizes[grains].end = top + CHUNK / bytes * bytes;
    top += CHUNK;
    return 1;
}

/* 0 for a block that is not from this heap. */
static size_t grains_of(void *block) {
    size_t offset = (uintptr_t)block - (uintptr_t)start;
    return offset < length ? grains_in[offset / CHUNK] : 0;
}

static void *take(void *context, size_t bytes) {
    if (bytes - 1 >= LARGEST) return usual.malloc(usual.ctx, bytes);
    size_t grains = (bytes + GRAIN - 1) / GRAIN;
    struct Size *size = &sizes[grains];
    void *block = size->released;
    if (block) {
        __builtin_prefetch(size->released = *(void **)block, 1);
        return block;
    }
    if (size->next == size->end && !add_chunk(grains)) return usual.malloc(usual.ctx, bytes);
    return (size->next += grains * GRAIN) - grains * GRAIN;
}

static void release(void *context, void *block) {
    size_t grains = grains_of(block);
    if (grains)
        *(void **)block = sizes[grains].released, sizes[grains].released = block;
    else
        usual.free(usual.ctx, block);
}

static void *take_zeros(void *context, size_t count, size_t each) {
    size_t bytes = count * each; /* Python has checked it for overflow */
    if (bytes > LARGEST) return usual.calloc(usual.ctx, count, each);
    void *block = take(context, bytes);
    return block ? memset(block, 0, bytes) : NULL;
}

static void *resize(void *context, void *block, size_t bytes) {
    if (!block) return take(context, bytes);
    size_t had = grains_of(block) * GRAIN;
    if (!had) return usual.realloc(usual.ctx, block, bytes);
    if (bytes <= had && 4 * bytes > 3 * had - 4 * GRAIN) return block;
    void *moved = take(context, bytes);
    if (moved) memcpy(moved, block, bytes < had ? bytes : had), release(context, block);
    return moved;
}

static PyObject *use_own_heap(PyObject *module, PyObject *unused) {
#ifdef Py_GIL_DISABLED
    Py_RETURN_NONE;
#endif
    if (start) Py_RETURN_NONE;
    PyMem_GetAllocator(PYMEM_DOMAIN_OBJ, &usual);
    /* Debug hooks and tracemalloc have a context, and the latter puts its predecessor back. */
    if (usual.ctx) Py_RETURN_NONE;
    char *space = mmap(NULL, RESERVED + HUGE_PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (space == MAP_FAILED) Py_RETURN_NONE;
    top = start = space + -(uintptr_t)space % HUGE_PAGE, length = RESERVED;
    madvise(start, length, MADV_HUGEPAGE); /* a kernel without them refuses, which is fine */
#ifdef M_TOP_PAD /* Setting one stops glibc from raising the other two by itself. */
    mallopt(M_TOP_PAD, STEP);
    mallopt(M_MMAP_THRESHOLD, STEP / 2);
    mallopt(M_TRIM_THRESHOLD, 2 * STEP);
#endif
    PyMemAllocatorEx own = {NULL, take, take_zeros, resize, release};
    PyMem_SetAllocator(PYMEM_DOMAIN_OBJ, &own);
    PyMem_SetAllocator(PYMEM_DOMAIN_MEM, &own);
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"use_own_heap", use_own_heap, METH_NOARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_heap", NULL, -1, functions};

PyMODINIT_FUNC PyInit__heap(void) { return PyModule_Create(&definition); }
