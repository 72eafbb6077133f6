# Reading users' files

## The problem
Two million targets should load in seconds, from files that may have a title, comments, IPv4 lines
or another separator, and a mistake must name its line.

## Options
| design | a list | CSV with address and asn | every /48 holds a /56 |
|---|---|---|---|
| row by row, through `csv` and generators (fef6234) | 4.9 to 6.4 s | 6.0 to 9.1 s | 9.0 to 13.1 s |
| the same, but uniform blocks go column by column (212155a) | 1.9 to 3.4 s | 4.5 to 5.5 s | 5.8 to 8.1 s |

The machine was shared, and its load average rose from 3 to 44 across these runs, so the second row
was measured under worse conditions than the first.

Arrow's CSV reader was not tried. It would need the row-by-row reader beside it all the same, for
comments and line numbers, and it cannot parse addresses.

## The choice
The row reader is the definition. A block of 32,768 characters takes the shortcut only when every
line has the same punctuation, and any failure hands the block back, so all messages come from one
place. A property test types random characters into each format and demands the same targets, or the
same error, from both.

The first guess was that `inet_pton` would dominate. In the profile it was 5%; most of the time was
the interpreter passing each row through four layers.

## Other decisions
- **A title needs a header below it.** Skipping unreadable lines at the top of a bare list would
  drop a mistyped first line of a blocklist in silence.
- **MRT has its own hundred-line reader.** Only the prefix and one origin are needed, so it stops at
  the first peer that gives one. Its tests compare it with `bgpdump`.
- **Address 1, not a random one.** It is the same in every round, and is a likely address for a
  host or router. Only prefixes with something else in their first block are walked in Python.

## Refusing instead of guessing

Comments were cut from each line by one pattern, before anything knew the columns, and the CSV reader
ran over the whole file. That lost blocklist rows after an open quote or a ticket such as `#4711`, and
made one router of `core # 1` and `core # 2`, all with exit 0.

| option | why not |
|---|---|
| `csv`'s strict mode | it passes an open quote that a later `19"` closes |
| no line breaks in cells, and no comments in tables | spreadsheets write the first, and the docs promise the second |
| collapse runs of tabs | it turns an empty `rate` before a `burst` into a rate |

Now each line is split by itself, and a comment is judged by the column that it falls in. A quoted
cell may run on only into lines without an address. The header is the last candidate above the data
instead of the first, which removed the rule for titles such as `Prefixes,`.

I expected the reader to shrink. It grew by about 80 lines, since a refusal has to tell the doubtful
row from the ordinary one. Of 284 mechanical variants of six sample files, none was misread.
