-- A plain SET in a function outlasts an outer SET LOCAL, even if the session had that value already.
CREATE FUNCTION go() RETURNS void LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$ BEGIN SET timezone = 'Europe/Paris'; END $$;
> CREATE FUNCTION
CREATE FUNCTION undone() RETURNS void LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$
BEGIN
    SET timezone = 'Europe/Paris';
    RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN NULL;
END $$;
> CREATE FUNCTION
SET timezone = 'Europe/Paris';
> SET
BEGIN;
> BEGIN
SET LOCAL timezone = 'America/Lima';
> SET
SELECT undone();
> undone void
>
SHOW timezone;
> TimeZone text
> America/Lima
> SHOW
SELECT go();
> go void
>
SHOW timezone;
> TimeZone text
> Europe/Paris
> SHOW
COMMIT;
> COMMIT
