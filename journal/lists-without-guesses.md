# Reading a list of roots without guessing

## The problem

Two stray quotes in a TSV list made the rows between them one cell. Their roots stayed live, and the command exited 0.
A table with the columns `id,run_id` was read by `id`. Titles and comments, which do no harm, were refused.

## Options

| option | why not |
|---|---|
| refuse every cell of several lines | spreadsheets write them for any note with a line break |
| read TSV without quotes | the second line of a real note would become a row, and a revoke cannot be undone |
| refuse `id` beside any other heading that ends in "id" | `id,owner_id` is plain, and `id,run` would still be misread |

These were weighed, not built.

## What was chosen

The cluster decides. Text that the reader passes over is looked up too: the inner lines of a quoted cell, the cells of a
title, and the other columns of the first 20 rows when only `id` names the column. If it names a root that the set lacks,
the list has two meanings and is refused. Everything else that is passed over is reported, with the columns that were read.

A first line of a plain list that is no root is still refused, unless it is underlined or ends in a colon. It cannot be
told from a misspelt root.

## Wrong guesses

- The first version never let quotes hide a tab. It then refused a cell with a quoted tab, and advised quoting it. A run
  over 135 respellings of three lists showed that; none of them was misread.
- Zones were first compared without case and spaces only. `east.` beside `east` still made two zones. Punctuation is now
  ignored too, except between digits, where `rack 1-11` and `rack 11-1` differ.
