# SCHEMA-65: an index that casts its column back gave wrong rows under other settings

**How it showed.** One depot changed `seen` from `timestamp` to `timestamptz`, and another indexed its date. In Denver, `WHERE seen::timestamp::date = '2027-07-01'`
then missed that evening's rows. An index that casts a date back to text did the same under another `DateStyle`.

**Cause.** The index casts the column back in UTC and ISO. The planner took it for the query's expression, which follows the session.

**Fix.** Queries use no index that has such a cast. A unique one is still enforced.

**Test.** `index_that_casts_back_answers_under_other_settings`.

**Cost.** Those queries scan the table until the index is made for the new type.
