# Guards on an import

## Problem

On ae698d2, `head -3 inventory.csv | hoptrace inventory import -` left no VMs and exited 0. An unclosed quote on endless input took the client to its cap of 2 GiB
in 18 s. 21 million NICs were refused, but only after the controller had reached 4,026 MiB and the client 1,306 MiB.

## Large removals

Comparing counts is free, but passes the file of another cluster of the same size. Old and new entries hash to the same buckets, so the import compares them
bucket by bucket, and skips equal ones. That also gives the dry run its counts. The limit is 10% of any kind, since a file that is cut at 85% should not pass. One
removed entry passes unless it is the last, or every edit of a ten-line inventory would need the flag.

The first version had a flag `dry_run` in the request. An older controller would have ignored it and imported the file. Probing for a newer method first would have
logged a false export. The entries now travel in another field, and an older controller sees an empty import, which it refuses.

## Memory

| option | result |
|---|---|
| Lower the limit of 20 million entries | Breaks a documented limit. Not built |
| Compress the buckets in memory | An estimated 700 MB at the limit, tripled by the controller's GOGC. Not built |
| Move the buckets to an unlinked temporary file every 64 MiB, and find duplicate NICs in each bucket at the end | Chosen: 317 MiB |

The controller's error for a duplicate NIC now lacks the entry's position. The command line finds duplicates first, with line numbers. Its map has keys of `[8]byte` and
values of `uint32`, which need no padding: 952 MiB at the limit. The refusal still takes the time of reading 20 million rows, 155 s against 169 s at a load average of 60.
The IDs of switches and networks had no bound at all, since one network names up to 2,048; they now have a budget of 256 MiB.

A row of a CSV file is bounded by counting quotes in each line before `encoding/csv` sees it: refused in 0.24 s and 34 MiB.

3 million VMs through the command line, old and new alternately, at a load average of 90:

| | first import | second, with 27% of the NICs moved | controller's CPU | its peak memory |
|---|---|---|---|---|
| ae698d2 | 18.8, 11.8, 13.2 s | 15.3, 15.2, 14.2 s | 49, 45, 46 s | 1,278, 1,380, 1,416 MiB |
| With the comparison and the file | 15.2, 14.3, 15.5 s | 14.7, 16.1, 16.3 s | 49, 47, 44 s | 889, 831, 832 MiB |

The first export took 43 s, beside 41 s for an import at that moment. With gzip at its fastest level it took 10 s, beside 17 s. The load differed, so the gain of the level by itself is not known.

## Extra columns

Ignoring `dst_port` would silently widen a trace, so edit distance alone is not enough. A name is refused if it is near a field that the file lacks, or if at least half of its words,
with common abbreviations, are that field's. The first rule alone would refuse `Date` for `rate`; in words of four letters or fewer an edit must keep the first letter or add no new one.

A first column of remarks exposed an older fault: a row that starts with `#4711` was skipped as a comment, with a first column `note` too. Comments are off in such files.

About 200 variants of four sample files (encodings, separators, titles, number formats) gave no silent misreading. Title rows and decimal commas are refused with the line and the value.

## Details at 0.4.0

The manual has these in shorter form.

### Files (inventory.md)

- Entries and columns may come in any order, and unused columns may be left out. So may `kind`. A later CSV header that
  starts with `kind` applies to the rows after it, so files can be concatenated.
- The encoding is UTF-8, or UTF-16 with a byte order mark. Lines end with LF, CRLF or CR. Blank lines, empty rows and
  lines that start with `#` are skipped. A spreadsheet's error value, such as `#N/A`, `#N/D` or `#REF!`, is an error in any cell of a CSV file. So is a line
  that starts with `#` and no space, and has as many cells as the header, because it may be a row.
- The CSV separator is a comma, semicolon, tab or `|`. Items of a list are separated by spaces, `,`, `;` or `|`.
- Field names match in any letter case, with or without spaces, hyphens and underscores.
- An extra column or key, such as `Remarks`, is ignored with a notice. It is an error if it resembles a field that the file lacks, by spelling
  (`adresses`) or by its words (`Public IP`). If the first column is an extra one, a row that starts with `#` is not a comment.
- In CSV, an apostrophe before `=`, `+`, `-`, `@` or `#` at the start of a cell is removed. An export adds it, so that a spreadsheet shows such a name as text.
