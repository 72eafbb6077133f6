# A flipped bit in the embedded control store stopped the fleet

**Found** by an independent test of failing disks.

**Cause.** A file that SQLite could not open was refused at every start. And SQLite checks no contents, so a bit in a row silently changed a role's holder.

**Fix.** Each write also keeps a checksum of all rows in the file's header. A file that fails it, or SQLite's own check, is set aside at the start and made anew. The next leader rebuilds the record from the result store.

**Test.** `tests/control/test_embedded.py` flips a bit in every byte that is in use. **Cost:** one more page in each write.
