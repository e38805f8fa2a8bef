# Flow files of HPCC that were joined lost their later flows in silence

## How it showed

An outside trial of the imports left it as a lead.

## Cause

The search for uncounted flows stopped at the first other line, which was the second file's count.

## Fix

It reads to the end of the file. The flows stay left out, as they do in ns-3, whose own files rely on that.

## Test

`flows::flows_beyond_the_count_get_a_warning_and_prose_does_not`.
