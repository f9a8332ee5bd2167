//! Time zones. The rules are compiled into the binary, so that all nodes of one version agree on them.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{DAY, ERA, SECOND, UNIX_EPOCH_DATE, checked_timestamp, is_finite};
use crate::{Interval, Result, error};

/// Abbreviations, each with its minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i32)] = &[
    ("z", 0), ("zulu", 0), ("utc", 0), ("ut", 0), ("uct", 0), ("gmt", 0), ("wet", 0), ("wetdst", 60), ("bst", 60),
    ("cet", 60), ("cest", 120), ("cetdst", 120), ("met", 60), ("mest", 120), ("metdst", 120), ("mez", 60),
    ("mesz", 120), ("eet", 120), ("eest", 180), ("eetdst", 180), ("msk", 180), ("msd", 240), ("wat", 60),
    ("sast", 120), ("eat", 180), ("ist", 120), ("idt", 180), ("pkt", 300), ("npt", 345), ("mmt", 390), ("ict", 420),
    ("hkt", 480), ("sgt", 480), ("pht", 480), ("awst", 480), ("jst", 540), ("kst", 540), ("acst", 570),
    ("acdt", 630), ("aest", 600), ("aedt", 660), ("nzst", 720), ("nzdt", 780), ("brt", -180), ("art", -180),
    ("nst", -210), ("ndt", -150), ("ast", -240), ("adt", -180), ("est", -300), ("edt", -240), ("cst", -360),
    ("cdt", -300), ("mst", -420), ("mdt", -360), ("pst", -480), ("pdt", -420), ("akst", -540), ("akdt", -480),
    ("hst", -600),
];

pub(super) fn fixed(seconds_east: i32) -> Option<TimeZone> {
    Offset::from_seconds(seconds_east).ok().map(TimeZone::fixed)
}

/// A zone as it is named in a timestamp or after `AT TIME ZONE`, where abbreviations come first.
pub(crate) fn find_zone(name: &str) -> Result<TimeZone> {
    let abbreviation = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
    abbreviation
        .and_then(|(_, minutes)| fixed(minutes * 60))
        .or_else(|| named_zone(name))
        .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"))
}

/// A zone of the IANA database, or a POSIX rule such as `UTC+3`, whose offset counts westwards.
fn named_zone(name: &str) -> Option<TimeZone> {
    let posix = || {
        let rule = name.to_ascii_uppercase();
        let unnamed = !rule.starts_with(|first: char| first.is_ascii_alphabetic() || first == '<');
        let rule = if unnamed { format!("UTC{rule}") } else { rule };
        // A rule that names a summer time but no dates has those of the United States.
        TimeZone::posix(&rule).or_else(|_| TimeZone::posix(&format!("{rule},M3.2.0,M11.1.0"))).ok()
    };
    jiff::tz::TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown()).or_else(posix)
}

/// Reads a value of the `TimeZone` setting, and gives the zone with the name that `SHOW` reports.
pub fn parse_time_zone(name: &str) -> Result<(TimeZone, String)> {
    let invalid = || error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{name}\"");
    let quoted = name.get(..8).filter(|word| word.eq_ignore_ascii_case("interval")).and(name.split('\'').nth(1));
    let seconds = match (quoted, name.parse::<f64>()) {
        (Some(text), _) => Interval::parse(text, None, false)?.micros / SECOND,
        (None, Ok(hours)) if hours.is_finite() => (hours * 3600.0) as i64,
        _ => {
            let zone = named_zone(name).ok_or_else(invalid)?;
            let shown = zone.iana_name().map_or_else(|| name.to_ascii_uppercase(), str::to_owned);
            return Ok((zone, shown));
        }
    };
    let seconds = i32::try_from(seconds).map_err(|_| invalid())?;
    let zone = fixed(seconds).ok_or_else(invalid)?;
    let mut offset = Vec::new();
    super::write_offset(seconds, false, &mut offset);
    let offset = String::from_utf8_lossy(&offset);
    Ok((zone, format!("<{offset}>{}{}", if seconds < 0 { '+' } else { '-' }, &offset[1..])))
}

/// An instant within `jiff`'s years at which the zone's rules are the same.
fn instant(timestamp: i64) -> Timestamp {
    let (seconds, era) = (timestamp.div_euclid(SECOND), ERA * (DAY / SECOND));
    let seconds = if seconds > 2 * era { era + seconds % era } else { seconds.max(-20 * era) };
    Timestamp::from_second(seconds - i64::from(UNIX_EPOCH_DATE) * (DAY / SECOND)).expect("the year is within range")
}

/// Seconds east of Greenwich at an instant.
pub(crate) fn offset_at(utc: i64, zone: &TimeZone) -> i32 {
    zone.to_fixed_offset().unwrap_or_else(|_| zone.to_offset(instant(utc))).seconds()
}

pub(crate) fn abbreviation_at(utc: i64, zone: &TimeZone) -> String {
    zone.to_offset_info(instant(utc)).abbreviation().to_owned()
}

/// Seconds east of Greenwich at a local time. A time that a change of clocks skips has the offset from before the
/// change, and one that it repeats has the offset from after.
pub(crate) fn offset_of_local(local: i64, zone: &TimeZone) -> i32 {
    if let Ok(offset) = zone.to_fixed_offset() {
        return offset.seconds();
    }
    match zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(local))).offset() {
        AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
    }
}

pub(crate) fn to_local(utc: i64, zone: &TimeZone) -> i64 {
    if is_finite(utc) { utc.saturating_add(i64::from(offset_at(utc, zone)) * SECOND) } else { utc }
}

pub(crate) fn to_utc(local: i64, zone: &TimeZone) -> Result<i64> {
    if !is_finite(local) {
        return Ok(local);
    }
    checked_timestamp(0, local.saturating_sub(i64::from(offset_of_local(local, zone)) * SECOND))
}
