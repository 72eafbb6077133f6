/* Puts Python's objects and tables on huge pages. Shards and the keeper mostly wait for memory, and
 * much of that wait is for page tables. */
#include <Python.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

enum { ARENA = 1 << 20, HUGE_PAGE = 2 << 20, REGION = 64 << 20 };

static PyObjectArenaAllocator usual; /* for any other size, such as that of a stack of frames */
static char *next, *end;
static void *freed; /* a list of arenas. A worker's heap does not shrink much before it ends. */

/* Larger objects are `malloc`'s. Its heap grows in steps of a region, beside the arenas. */
static void follow_malloc(void) {
    static uintptr_t advised;
    uintptr_t top = (uintptr_t)sbrk(0) / HUGE_PAGE * HUGE_PAGE;
    if (advised && top > advised) madvise((void *)advised, top - advised, MADV_HUGEPAGE);
    advised = top;
}

static void *take(void *context, size_t size) {
    if (size != ARENA) return usual.alloc(usual.ctx, size);
    follow_malloc();
    void *arena = freed;
    if (arena) return freed = *(void **)arena, arena;
    if (next == end) {
        char *start = mmap(NULL, REGION + HUGE_PAGE, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        if (start == MAP_FAILED) return NULL;
        next = start + -(uintptr_t)start % HUGE_PAGE, end = next + REGION;
        madvise(next, REGION, MADV_HUGEPAGE); /* a kernel without them refuses, which is fine */
    }
    return (next += ARENA) - ARENA;
}

static void give_back(void *context, void *arena, size_t size) {
    if (size != ARENA)
        usual.free(usual.ctx, arena, size);
    else
        *(void **)arena = freed, freed = arena;
}

static PyObject *use_huge_pages(PyObject *module, PyObject *unused) {
    if (!usual.alloc) {
#ifdef M_TOP_PAD /* Setting one stops glibc from raising the other two by itself. */
        mallopt(M_TOP_PAD, REGION);
        mallopt(M_MMAP_THRESHOLD, REGION / 2);
        mallopt(M_TRIM_THRESHOLD, 2 * REGION);
#endif
        follow_malloc();
        PyObject_GetArenaAllocator(&usual);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){NULL, take, give_back});
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {{"use_huge_pages", use_huge_pages, METH_NOARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_heap", NULL, -1, functions};

PyMODINIT_FUNC PyInit__heap(void) { return PyModule_Create(&definition); }
