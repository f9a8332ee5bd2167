//! Time zones. The rules are compiled into the binary, so that all nodes of one version agree on them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use super::{DAY, ERA, SECOND, UNIX_EPOCH_DATE, checked_timestamp, is_finite};
use crate::{Interval, Result, error};

/// Abbreviations, with their minutes east of Greenwich, or with a zone if their meaning has changed over the years.
const ABBREVIATIONS: &str = "\
    HST,TAHT=-600 MART=-570 AKST,GAMT=-540 AKDT,PST=-480 MST,PDT=-420 CST,GALT,MDT=-360 ACT,CDT,COT,EST,PET=-300 \
    AMT,AST,BOT,EDT=-240 NFT,NST=-210 ADT,BRA,BRT,CLST,GFT,PMST,PYST,UYT,WGT=-180 NDT=-150 \
    BRST,FNT,PMDT,UYST,WGST=-120 AZOT,EGT,FNST=-60 AZOST,EGST,GMT,UCT,UT,UTC,WET,Z,ZULU=0 \
    BST,CET,MET,MEZ,WAT,WETDST=60 BDST,CEST,CETDST,EET,IST,MEST,MESZ,METDST,SAST=120 EAT,EEST,EETDST,FET,IDT=180 \
    IRT=210 MSD,MUT,RET,SCT=240 AFT=270 MUST,MVT,PKT,TFT,TJT,UZT=300 NPT=345 \
    ALMT,BDT,BTT,KGST,PKST,UZST,XJT,YEKST=360 MMT=390 ALMST,CXT,ICT,WAST=420 AWST,BNT,BORT,CCT,HKT,MYT,PHT,WADT=480 \
    ACWST=525 AWSST,JAYT,JST,KST,PWT,ULAST,WDT=540 ACST,CAST=570 AEST,CHUT,DDUT,KDT,LIGT,MPT,PGT,TRUT,YAPT=600 \
    ACDT,ACSST,CADT,LHST,SADT=630 AEDT,AESST,PONT,VUT=660 FJT,GILT,MHT,NZST,NZT,TVT,WAKT,WFT=720 CHAST=765 \
    FJST,NZDT,TOT=780 CHADT=825 AMST=Asia/Yerevan ANAST=Asia/Anadyr ANAT=Asia/Anadyr \
    ARST=America/Argentina/Buenos_Aires ART=America/Argentina/Buenos_Aires AZST=Asia/Baku AZT=Asia/Baku \
    CKT=Pacific/Rarotonga CLT=America/Santiago DAVT=Antarctica/Davis EASST=Pacific/Easter EAST=Pacific/Easter \
    FKST=Atlantic/Stanley FKT=Atlantic/Stanley GEST=Asia/Tbilisi GET=Asia/Tbilisi GYT=America/Guyana \
    IOT=Indian/Chagos IRKST=Asia/Irkutsk IRKT=Asia/Irkutsk KGT=Asia/Bishkek KOST=Pacific/Kosrae \
    KRAST=Asia/Krasnoyarsk KRAT=Asia/Krasnoyarsk LHDT=Australia/Lord_Howe LINT=Pacific/Kiritimati LKT=Asia/Colombo \
    MAGST=Asia/Magadan MAGT=Asia/Magadan MAWT=Antarctica/Mawson  NOVST=Asia/Novosibirsk \
    NOVT=Asia/Novosibirsk NUT=Pacific/Niue OMSST=Asia/Omsk OMST=Asia/Omsk PETST=Asia/Kamchatka PETT=Asia/Kamchatka \
    PYT=America/Asuncion SGT=Asia/Singapore TKT=Pacific/Fakaofo TMT=Asia/Ashgabat ULAT=Asia/Ulaanbaatar \
    VET=America/Caracas VLAST=Asia/Vladivostok VLAT=Asia/Vladivostok VOLT=Europe/Volgograd YAKST=Asia/Yakutsk \
    YAKT=Asia/Yakutsk YEKT=Asia/Yekaterinburg";

/// `MSK` is not Moscow's zone, which had summers of `MSD` until 2010. It is three hours east of Greenwich, but was four
/// from March 2011 to October 2014.
static MOSCOW_STANDARD: LazyLock<TimeZone> = LazyLock::new(|| {
    const CHANGES: [i32; 2] = [1_301_180_400, 1_414_274_400];

    // A TZif file of version 1 (RFC 8536): the header, the changes, the offset after each, the offsets, and the name.
    let mut file = b"TZif".to_vec();
    file.resize(20, 0);
    for count in [0u32, 0, 0, 2, 2, 4] {
        file.extend(count.to_be_bytes());
    }
    for change in CHANGES {
        file.extend(change.to_be_bytes());
    }
    file.extend([1, 0]);
    for hours in [3i32, 4] {
        file.extend((hours * 3600).to_be_bytes());
        file.extend([0, 0]);
    }
    file.extend(b"MSK\0");
    TimeZone::tzif("MSK", &file).expect("the file is well formed")
});

/// What a POSIX rule with no name, such as `-03:30`, is called within. Its abbreviation is empty.
const UNNAMED: &str = "UNNAMED";

pub(super) fn fixed(seconds_east: i32) -> Option<TimeZone> {
    Offset::from_seconds(seconds_east).ok().map(TimeZone::fixed)
}

/// A zone as it is named in a timestamp or after `AT TIME ZONE`, where abbreviations come first.
pub(crate) fn find_zone(name: &str) -> Result<TimeZone> {
    static MEANINGS: LazyLock<BTreeMap<&str, &str>> = LazyLock::new(|| {
        let entries = ABBREVIATIONS
            .split(' ')
            .filter_map(|entry| entry.split_once('='));
        entries
            .flat_map(|(names, meaning)| names.split(',').map(move |name| (name, meaning)))
            .collect()
    });
    if name.eq_ignore_ascii_case("MSK") {
        return Ok(MOSCOW_STANDARD.clone());
    }
    let meaning = MEANINGS.get(name.to_ascii_uppercase().as_str());
    (meaning.and_then(|minutes| fixed(minutes.parse::<i32>().ok()? * 60)))
        .or_else(|| named_zone(meaning.unwrap_or(&name)))
        .ok_or_else(|| {
            error!(
                INVALID_PARAMETER_VALUE,
                "time zone \"{name}\" not recognized"
            )
        })
}

/// The same for `date_trunc`, where `MSK` stands for Moscow's whole zone, summers included.
pub(crate) fn find_whole_zone(name: &str) -> Result<TimeZone> {
    if name.eq_ignore_ascii_case("MSK") {
        return find_zone("Europe/Moscow");
    }
    find_zone(name)
}

/// A zone of the IANA database, or a POSIX rule such as `UTC+3`, whose offset counts westwards.
fn named_zone(name: &str) -> Option<TimeZone> {
    let posix = || {
        let rule = name.to_ascii_uppercase();
        let unnamed = !rule.starts_with(|first: char| first.is_ascii_alphabetic() || first == '<');
        let rule = if unnamed {
            format!("{UNNAMED}{rule}")
        } else {
            rule
        };
        // A rule that names a summer time but no dates has those of the United States.
        TimeZone::posix(&rule)
            .or_else(|_| TimeZone::posix(&format!("{rule},M3.2.0,M11.1.0")))
            .ok()
    };
    jiff::tz::TimeZoneDatabase::bundled()
        .get(name)
        .ok()
        .filter(|zone| !zone.is_unknown())
        .or_else(posix)
}

/// Reads a value of the `TimeZone` setting, and gives the zone with the name that `SHOW` reports.
pub fn parse_time_zone(name: &str) -> Result<(TimeZone, String)> {
    let invalid = || {
        error!(
            INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"TimeZone\": \"{name}\""
        )
    };
    let quoted = name
        .get(..8)
        .filter(|word| word.eq_ignore_ascii_case("interval"))
        .and(name.split('\'').nth(1));
    let seconds = match (quoted, name.parse::<f64>()) {
        (Some(text), _) => Interval::parse(text, None, false)?.micros / SECOND,
        (None, Ok(hours)) if hours.is_finite() => (hours * 3600.0) as i64,
        _ => {
            let zone = named_zone(name).ok_or_else(invalid)?;
            let shown = zone
                .iana_name()
                .map_or_else(|| name.to_ascii_uppercase(), str::to_owned);
            return Ok((zone, shown));
        }
    };
    let seconds = i32::try_from(seconds).map_err(|_| invalid())?;
    let zone = fixed(seconds).ok_or_else(invalid)?;
    let mut offset = Vec::new();
    super::write_offset(seconds, false, &mut offset);
    let offset = String::from_utf8_lossy(&offset);
    Ok((
        zone,
        format!(
            "<{offset}>{}{}",
            if seconds < 0 { '+' } else { '-' },
            &offset[1..]
        ),
    ))
}

/// An instant within `jiff`'s years at which the zone's rules are the same.
fn instant(timestamp: i64) -> Timestamp {
    let (seconds, era) = (timestamp.div_euclid(SECOND), ERA * (DAY / SECOND));
    let seconds = if seconds > 2 * era {
        era + seconds % era
    } else {
        seconds.max(-20 * era)
    };
    Timestamp::from_second(seconds - i64::from(UNIX_EPOCH_DATE) * (DAY / SECOND))
        .expect("the year is within range")
}

/// Seconds east of Greenwich at an instant.
pub(crate) fn offset_at(utc: i64, zone: &TimeZone) -> i32 {
    zone.to_fixed_offset()
        .unwrap_or_else(|_| zone.to_offset(instant(utc)))
        .seconds()
}

pub(crate) fn abbreviation_at(utc: i64, zone: &TimeZone) -> String {
    match zone.to_offset_info(instant(utc)).abbreviation() {
        UNNAMED => String::new(),
        abbreviation => abbreviation.to_owned(),
    }
}

/// Seconds east of Greenwich at a local time. A time that a change of clocks skips has the offset from before the
/// change, and one that it repeats has the offset from after.
pub(crate) fn offset_of_local(local: i64, zone: &TimeZone) -> i32 {
    if let Ok(offset) = zone.to_fixed_offset() {
        return offset.seconds();
    }
    match zone
        .to_ambiguous_timestamp(Offset::UTC.to_datetime(instant(local)))
        .offset()
    {
        // `MSK` means what it meant at that instant, which is past the change.
        AmbiguousOffset::Gap { after, .. } if zone.iana_name() == Some("MSK") => after.seconds(),
        AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. } => offset.seconds(),
    }
}

pub(crate) fn to_local(utc: i64, zone: &TimeZone) -> i64 {
    if is_finite(utc) {
        utc.saturating_add(i64::from(offset_at(utc, zone)) * SECOND)
    } else {
        utc
    }
}

pub(crate) fn to_utc(local: i64, zone: &TimeZone) -> Result<i64> {
    if !is_finite(local) {
        return Ok(local);
    }
    checked_timestamp(
        0,
        local.saturating_sub(i64::from(offset_of_local(local, zone)) * SECOND),
    )
}
