# The import watched RoCE although `pfcwd_sw_enable` lists only another priority

Found by an outside check of the import against SONiC's source.

## How it showed

With PFC on 3 and 4, RoCE on 3 and `pfcwd_sw_enable` of 4, the scenario had a watchdog.

## Cause

The field was tested against all lossless priorities. SONiC watches only those in it (`getLosslessTcsForPort`, sonic-swss at 1ae8941ba).

## Fix

RoCE's priority decides. If the lossless priorities differ, a note says so, since the model watches all or none.

A port without the field is still watched, now with a note. Today's SONiC does not watch it, but its migration of an older database copies `pfc_enable` there (`version_3_0_4` in sonic-utilities' `db_migrator.py`), and older releases have no such field.

## Test

`import_watchdog::roce_has_a_watchdog_only_if_its_own_priority_is_watched` in the tests of `config`.

## Cost

None.
