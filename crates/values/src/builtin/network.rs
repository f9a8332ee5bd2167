//! Functions and operators of `inet` and `cidr`.

use crate::{Call, Inet, Library, Result, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    library.scalar(">>=(inet, inet) -> bool", |call| {
        Ok(call.inet(0).contains(call.inet(1)).into())
    });
    library.scalar("<<=(inet, inet) -> bool", |call| {
        Ok(call.inet(1).contains(call.inet(0)).into())
    });
    library.scalar(">>(inet, inet) -> bool", |call| {
        Ok(strictly_contains(call.inet(0), call.inet(1)).into())
    });
    library.scalar("<<(inet, inet) -> bool", |call| {
        Ok(strictly_contains(call.inet(1), call.inet(0)).into())
    });
    library.scalar("&&(inet, inet) -> bool", |call| {
        Ok((call.inet(0).contains(call.inet(1)) || call.inet(1).contains(call.inet(0))).into())
    });
    library.scalar("~(inet) -> inet", |call| {
        Ok(call.inet(0).with_bits(!call.inet(0).bits()).into())
    });
    library.scalar("&(inet, inet) -> inet", |call| {
        combine(call, "AND", |left, right| left & right)
    });
    library.scalar("|(inet, inet) -> inet", |call| {
        combine(call, "OR", |left, right| left | right)
    });
    library.scalar("+(inet, int8) -> inet", |call| {
        add(call.inet(0), call.int(1).into())
    });
    library.scalar("+(int8, inet) -> inet", |call| {
        add(call.inet(1), call.int(0).into())
    });
    library.scalar("-(inet, int8) -> inet", |call| {
        add(call.inet(0), -i128::from(call.int(1)))
    });
    library.scalar("-(inet, inet) -> int8", |call| {
        let (left, right) = of_one_family(call, "subtract")?;
        i64::try_from(left.bits().wrapping_sub(right.bits()) as i128)
            .map(Value::from)
            .map_err(|_| out_of_range())
    });

    library.scalar("host(inet) -> text", |call| {
        Ok(Inet::host(call.inet(0).address).to_text(false).into())
    });
    library.scalar("abbrev(inet) -> text", |call| {
        Ok(call.inet(0).to_text(false).into())
    });
    library.scalar("abbrev(cidr) -> text", |call| {
        Ok(abbreviate(call.inet(0)).into())
    });
    library.scalar("family(inet) -> int4", |call| {
        Ok(if call.inet(0).address.is_ipv4() { 4 } else { 6 }.into())
    });
    library.scalar("masklen(inet) -> int4", |call| {
        Ok(u32::from(call.inet(0).prefix).into())
    });
    library.scalar("network(inet) -> cidr", |call| {
        Ok(call.inet(0).network().into())
    });
    library.scalar("broadcast(inet) -> inet", |call| {
        Ok(call
            .inet(0)
            .with_bits(call.inet(0).bits() | call.inet(0).host_mask())
            .into())
    });
    library.scalar("netmask(inet) -> inet", |call| {
        Ok(Inet::host(call.inet(0).with_bits(!call.inet(0).host_mask()).address).into())
    });
    library.scalar("hostmask(inet) -> inet", |call| {
        Ok(Inet::host(call.inet(0).with_bits(call.inet(0).host_mask()).address).into())
    });
    library.scalar("set_masklen(inet, int4) -> inet", |call| {
        with_prefix(call).map(Value::from)
    });
    library.scalar("set_masklen(cidr, int4) -> cidr", |call| {
        Ok(with_prefix(call)?.network().into())
    });
    library.scalar("inet_same_family(inet, inet) -> bool", |call| {
        Ok((call.inet(0).width() == call.inet(1).width()).into())
    });
    library.scalar("inet_merge(inet, inet) -> cidr", |call| {
        let (left, right) = of_one_family(call, "merge")?;
        let shared = (left.bits() ^ right.bits()).leading_zeros() as u8 - (128 - left.width());
        Ok(Inet {
            prefix: shared.min(left.prefix).min(right.prefix),
            ..left
        }
        .network()
        .into())
    });
}

fn out_of_range() -> crate::Error {
    error!(NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range")
}

fn strictly_contains(outer: Inet, inner: Inet) -> bool {
    outer.prefix < inner.prefix && outer.contains(inner)
}

fn of_one_family(call: &Call, verb: &str) -> Result<(Inet, Inet)> {
    if call.inet(0).width() != call.inet(1).width() {
        bail!(
            INVALID_PARAMETER_VALUE,
            "cannot {verb} inet values of different sizes"
        );
    }
    Ok((call.inet(0), call.inet(1)))
}

fn combine(call: &Call, verb: &str, operation: fn(u128, u128) -> u128) -> Result<Value> {
    let (left, right) = of_one_family(call, verb)?;
    Ok(Inet {
        prefix: left.prefix.max(right.prefix),
        ..left.with_bits(operation(left.bits(), right.bits()))
    }
    .into())
}

fn add(inet: Inet, offset: i128) -> Result<Value> {
    let bits = inet
        .bits()
        .checked_add_signed(offset)
        .filter(|&bits| inet.with_bits(bits).bits() == bits);
    bits.map(|bits| inet.with_bits(bits).into())
        .ok_or_else(out_of_range)
}

fn with_prefix(call: &Call) -> Result<Inet> {
    match (call.inet(0), call.int(1)) {
        (inet, -1) => Ok(Inet::host(inet.address)),
        (inet, prefix) if (0..=inet.width().into()).contains(&prefix) => Ok(Inet {
            prefix: prefix as u8,
            ..inet
        }),
        (_, prefix) => bail!(INVALID_PARAMETER_VALUE, "invalid mask length: {prefix}"),
    }
}

/// A network without the zeros that follow its prefix.
fn abbreviate(network: Inet) -> String {
    if network.address.is_ipv6() {
        let text = network.to_text(true);
        return if text.starts_with("::") || network.prefix > 112 {
            text
        } else {
            text.replace("::/", "/")
        };
    }
    let octets = network
        .octets()
        .into_iter()
        .take(usize::from(network.prefix.div_ceil(8).max(1)));
    format!(
        "{}/{}",
        octets
            .map(|octet| octet.to_string())
            .collect::<Vec<_>>()
            .join("."),
        network.prefix
    )
}
