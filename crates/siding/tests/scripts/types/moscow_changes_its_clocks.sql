-- MSK in and around the hours that Moscow skipped and repeated.
SET TIME ZONE 'UTC';
> SET
SELECT t, (t || ' MSK')::timestamptz, t::timestamp AT TIME ZONE 'MSK' FROM unnest(ARRAY[
    '2011-03-27 01:59:59', '2011-03-27 02:00', '2011-03-27 02:59:59', '2011-03-27 03:00',
    '2014-10-26 00:59:59', '2014-10-26 01:00', '2014-10-26 01:59:59', '2014-10-26 02:00'
]) t;
> t text | timestamptz timestamptz | timezone timestamptz
> 2011-03-27 01:59:59 | 2011-03-26 22:59:59+00 | 2011-03-26 22:59:59+00
> 2011-03-27 02:00 | 2011-03-26 22:00:00+00 | 2011-03-26 22:00:00+00
> 2011-03-27 02:59:59 | 2011-03-26 22:59:59+00 | 2011-03-26 22:59:59+00
> 2011-03-27 03:00 | 2011-03-26 23:00:00+00 | 2011-03-26 23:00:00+00
> 2014-10-26 00:59:59 | 2014-10-25 20:59:59+00 | 2014-10-25 20:59:59+00
> 2014-10-26 01:00 | 2014-10-25 22:00:00+00 | 2014-10-25 22:00:00+00
> 2014-10-26 01:59:59 | 2014-10-25 22:59:59+00 | 2014-10-25 22:59:59+00
> 2014-10-26 02:00 | 2014-10-25 23:00:00+00 | 2014-10-25 23:00:00+00
SELECT make_timestamptz(2011, 3, 27, 2, 30, 0, 'MSK'), timestamptz '2011-03-27 02:30 Europe/Moscow';
> make_timestamptz timestamptz | timestamptz timestamptz
> 2011-03-26 22:30:00+00 | 2011-03-26 23:30:00+00
-- Here it stands for the zone, with its summers.
SELECT date_trunc('day', timestamptz '2010-07-01 12:00', 'MSK');
> date_trunc timestamptz
> 2010-06-30 20:00:00+00
