"""A change of type of a column whose check calls a user's function."""
from rig import case


def convert(f, conversion):
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION is_code(a text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN length(a) > 1; END'",
               "CREATE TABLE parts (code varchar(9) CHECK (is_code(code)))", "INSERT INTO parts VALUES ('ab ')"])
    state = depot.state(f"ALTER TABLE parts ALTER code TYPE {conversion}")
    f.expect(state is None, f"as-postgresql: the change fails with {state}")


@case("stuck", "TARE-2")
def column_whose_check_calls_a_function_is_converted_within_its_type(f):
    convert(f, "varchar(9) USING trim(code)")


@case("held")
def column_whose_check_calls_a_function_is_converted_to_another_type(f):
    convert(f, "text USING trim(code)")
