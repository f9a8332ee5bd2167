//! Harrowgate Rail's tables, each after those that it refers to. `siding-lab schema` prints them as SQL.

use super::schema::Key::{self, BigSerial, Serial, Uuid};
use super::schema::{Column, Kind, Table};

/// Each enum's labels, the commonest first.
pub(super) const ENUMS: &[(&str, &[&str])] = &[
    (
        "condition",
        &["good", "fair", "worn", "poor", "life_expired"],
    ),
    (
        "material",
        &[
            "concrete",
            "steel",
            "hardwood",
            "softwood",
            "composite",
            "masonry",
        ],
    ),
    ("priority", &["routine", "planned", "urgent", "immediate"]),
    (
        "quantity",
        &[
            "gauge",
            "check_gauge",
            "back_to_back",
            "free_wheel_passage",
            "flangeway",
            "switch_opening",
        ],
    ),
    ("severity", &["minor", "moderate", "major", "critical"]),
    ("side", &["left", "right", "both"]),
    (
        "status",
        &[
            "closed",
            "open",
            "in_progress",
            "awaiting_parts",
            "deferred",
            "cancelled",
        ],
    ),
    (
        "weather",
        &["dry", "overcast", "rain", "wind", "fog", "frost", "snow"],
    ),
];

#[rustfmt::skip]
pub(super) const TABLES: &[Table] = &[
    // What every node holds.
    table("regions", Serial, 0, &[code("RG"), NAME, NOTE]),
    table("grades", Serial, 1, &[code("GR"), NAME, measure("hourly_rate", 24.0, 6.0, 2), NOTE]),
    table("competences", Serial, 1, &[code("CP"), NAME, count("valid_months", 60), NOTE]),
    table("suppliers", Serial, 2, &[code("SU"), NAME, flag("approved"), NOTE]),
    table("manufacturers", Serial, 1, &[code("MF"), NAME, flag("trading"), NOTE]),
    table("asset_types", Serial, 2, &[
        code("AT"), NAME, refers("manufacturer_id", "manufacturers"), count("design_life_years", 80), NOTE,
    ]),
    table("defect_types", Serial, 2, &[
        code("DT"), NAME, choice("default_severity", "severity"), count("repair_within_days", 365), NOTE,
    ]),
    table("standards", Serial, 2, &[code("ST"), NAME, due("review_on"), NOTE]),
    table("standard_clauses", Serial, 8, &[
        parent("standard_id", "standards"), code("CL"), NAME, measure("tolerance_mm", 6.0, 3.0, 1), NOTE,
    ]),
    table("parts", Serial, 20, &[
        code("PT"), NAME, refers("supplier_id", "suppliers"), measure("unit_price", 180.0, 55.0, 2),
        measure("mass_kg", 12.0, 4.0, 3), NOTE,
    ]),
    table("part_prices", BigSerial, 8, &[
        parent("part_id", "parts"), time("quoted_at"), measure("price", 180.0, 55.0, 2), count("minimum_order", 500),
        NOTE,
    ]),
    table("bulletins", Uuid, 3, &[NAME, time("issued_at"), choice("priority", "priority"), flag("withdrawn"), NOTE]),

    // The railway.
    table("routes", Serial, 2, &[REGION, code("RT"), NAME, count("line_speed_mph", 125), flag("electrified"), NOTE]),
    table("yards", Serial, 1, &[REGION, code("YD"), NAME, POSITION, NOTE]),
    table("stations", Serial, 3, &[REGION, parent("route_id", "routes"), code("SN"), NAME, POSITION, NOTE]),
    table("track_segments", Serial, 100, &[
        REGION, parent("route_id", "routes"), code("TS"), measure("start_km", 140.0, 45.0, 3),
        measure("length_m", 200.0, 40.0, 1), choice("condition", "condition"), NOTE,
    ]),
    table("assets", Serial, 300, &[
        REGION, parent("segment_id", "track_segments"), code("AS"), refers("type_id", "asset_types"),
        time("installed_at"), choice("condition", "condition"), NOTE,
    ]),
    table("rails", BigSerial, 150, &[
        parent("segment_id", "track_segments"), time("laid_at"), measure("head_wear_mm", 4.0, 1.3, 2),
        measure("side_wear_mm", 2.5, 0.8, 2), choice("side", "side"), NOTE,
    ]),
    table("welds", BigSerial, 200, &[
        parent("rail_id", "rails"), time("welded_at"), measure("dip_mm", 0.4, 0.12, 2), flag("tested"),
        choice("condition", "condition"), NOTE,
    ]),
    table("sleeper_runs", BigSerial, 150, &[
        parent("segment_id", "track_segments"), time("laid_at"), count("sleepers", 400), count("failed", 40),
        choice("material", "material"), NOTE,
    ]),
    table("switches", Serial, 20, &[
        parent("asset_id", "assets"), code("SW"), measure("throw_seconds", 3.2, 0.6, 2),
        choice("condition", "condition"), NOTE,
    ]),
    table("signals", Serial, 30, &[
        parent("asset_id", "assets"), code("SG"), count("aspects", 4), measure("sighting_m", 420.0, 90.0, 0), NOTE,
    ]),
    table("level_crossings", Serial, 5, &[
        parent("segment_id", "track_segments"), code("LX"), NAME, POSITION, count("trains_a_day", 300), NOTE,
    ]),
    table("bridges", Serial, 10, &[
        parent("segment_id", "track_segments"), code("BR"), NAME, measure("span_m", 28.0, 9.0, 1),
        choice("material", "material"), NOTE,
    ]),
    table("drains", Serial, 60, &[
        parent("segment_id", "track_segments"), time("cleared_at"), measure("silt_percent", 35.0, 11.0, 0),
        choice("condition", "condition"), NOTE,
    ]),
    table("earthworks", Serial, 40, &[
        parent("segment_id", "track_segments"), time("examined_at"), measure("slope_degrees", 27.0, 6.0, 1),
        choice("condition", "condition"), NOTE,
    ]),
    table("speed_restrictions", Serial, 20, &[
        REGION, parent("segment_id", "track_segments"), time("imposed_at"), count("limit_mph", 100), flag("lifted"),
        NOTE,
    ]),

    // People and equipment.
    table("crews", Serial, 2, &[REGION, parent("yard_id", "yards"), code("CR"), NAME, NOTE]),
    table("staff", Serial, 10, &[
        REGION, parent("crew_id", "crews"), code("EM"), NAME, refers("grade_id", "grades"), flag("active"), NOTE,
    ]),
    table("staff_competences", Serial, 30, &[
        parent("staff_id", "staff"), refers("competence_id", "competences"), due("expires_on"), flag("suspended"), NOTE,
    ]),
    table("vehicles", Serial, 3, &[
        REGION, parent("yard_id", "yards"), code("VH"), due("service_on"), measure("odometer_km", 90000.0, 28000.0, 0),
        NOTE,
    ]),
    table("instruments", Serial, 10, &[
        REGION, parent("crew_id", "crews"), code("IN"), refers("manufacturer_id", "manufacturers"), due("calibrate_on"),
        NOTE,
    ]),
    table("calibrations", BigSerial, 40, &[
        parent("instrument_id", "instruments"), time("calibrated_at"), measure("error_mm", 0.0, 0.2, 3), READOUT,
        flag("passed"), NOTE,
    ]),
    table("shifts", BigSerial, 150, &[
        REGION, parent("crew_id", "crews"), time("started_at"), measure("hours", 9.0, 1.5, 2),
        choice("weather", "weather"), NOTE,
    ]),
    table("timesheets", BigSerial, 350, &[
        parent("shift_id", "shifts"), refers("staff_id", "staff"), time("signed_at"), measure("hours", 8.5, 1.6, 2),
        flag("approved"), NOTE,
    ]),
    table("vehicle_checks", BigSerial, 100, &[
        parent("vehicle_id", "vehicles"), time("checked_at"), measure("fuel_percent", 60.0, 18.0, 0),
        flag("roadworthy"), NOTE,
    ]),
    table("briefings", Uuid, 80, &[
        parent("shift_id", "shifts"), time("given_at"), count("attendees", 14), flag("understood"), NOTE,
    ]),
    table("possessions", Serial, 40, &[
        REGION, parent("segment_id", "track_segments"), code("PS"), time("taken_at"), measure("hours", 6.0, 1.8, 1),
        choice("status", "status"), NOTE,
    ]),
    table("incidents", Uuid, 10, &[
        REGION, parent("shift_id", "shifts"), time("happened_at"), choice("severity", "severity"), POSITION, NOTE,
    ]),

    // Inspections.
    table("inspection_plans", Serial, 50, &[
        REGION, parent("segment_id", "track_segments"), refers("standard_id", "standards"), due("next_on"),
        count("every_days", 365), NOTE,
    ]),
    table("inspections", BigSerial, 700, &[
        REGION, parent("segment_id", "track_segments"), refers("inspector_id", "staff"), time("started_at"),
        choice("status", "status"), choice("weather", "weather"), NOTE,
    ]),
    table("readings", BigSerial, 2200, &[
        parent("inspection_id", "inspections"), time("taken_at"), choice("quantity", "quantity"),
        measure("value", 1435.0, 4.5, 2), measure("offset_m", 100.0, 32.0, 1), NOTE,
    ]),
    table("geometry_samples", BigSerial, 800, &[
        parent("inspection_id", "inspections"), time("sampled_at"), measure("cant_mm", 40.0, 25.0, 1),
        measure("twist_mm", 0.0, 3.0, 2), measure("top_mm", 0.0, 4.0, 2), NOTE,
    ]),
    table("ultrasonic_tests", BigSerial, 300, &[
        parent("inspection_id", "inspections"), refers("rail_id", "rails"), time("tested_at"),
        measure("echo_db", 42.0, 7.0, 1), READOUT, NOTE,
    ]),
    table("checklist_answers", BigSerial, 700, &[
        parent("inspection_id", "inspections"), refers("clause_id", "standard_clauses"), time("answered_at"),
        flag("compliant"), NOTE,
    ]),
    table("photos", Uuid, 400, &[
        parent("inspection_id", "inspections"), time("taken_at"), count("size_kb", 9000), POSITION, NOTE,
    ]),
    table("asset_examinations", BigSerial, 350, &[
        parent("asset_id", "assets"), refers("examiner_id", "staff"), time("examined_at"),
        choice("condition", "condition"), count("score", 100), NOTE,
    ]),
    table("rail_temperatures", BigSerial, 250, &[
        parent("segment_id", "track_segments"), time("taken_at"), measure("celsius", 16.0, 10.0, 1),
        choice("weather", "weather"), NOTE,
    ]),
    table("vegetation_surveys", BigSerial, 100, &[
        parent("segment_id", "track_segments"), time("surveyed_at"), measure("clearance_m", 4.0, 1.2, 1),
        choice("side", "side"), NOTE,
    ]),

    // Defects and repairs.
    table("defects", BigSerial, 400, &[
        REGION, parent("inspection_id", "inspections"), refers("type_id", "defect_types"), time("found_at"),
        choice("severity", "severity"), choice("status", "status"), POSITION, NOTE,
    ]),
    table("defect_measurements", BigSerial, 350, &[
        parent("defect_id", "defects"), time("measured_at"), measure("length_mm", 38.0, 12.0, 1),
        measure("depth_mm", 5.0, 1.6, 2), NOTE,
    ]),
    table("defect_comments", Uuid, 200, &[
        parent("defect_id", "defects"), refers("author_id", "staff"), time("written_at"), flag("needs_reply"), NOTE,
    ]),
    table("work_orders", Serial, 200, &[
        REGION, parent("defect_id", "defects"), code("WO"), refers("crew_id", "crews"), due("due_on"),
        choice("priority", "priority"), choice("status", "status"), NOTE,
    ]),
    table("tasks", BigSerial, 350, &[
        parent("work_order_id", "work_orders"), time("planned_at"), refers("assignee_id", "staff"),
        measure("hours", 3.0, 0.9, 2), choice("status", "status"), NOTE,
    ]),
    table("parts_used", BigSerial, 250, &[
        parent("task_id", "tasks"), refers("part_id", "parts"), time("fitted_at"), count("quantity", 60),
        measure("cost", 420.0, 130.0, 2), NOTE,
    ]),
    table("sign_offs", Uuid, 120, &[
        parent("work_order_id", "work_orders"), refers("signer_id", "staff"), time("signed_at"),
        flag("fit_for_traffic"), NOTE,
    ]),
    table("stock_levels", Serial, 40, &[
        REGION, parent("yard_id", "yards"), refers("part_id", "parts"), time("counted_at"), count("on_hand", 900), NOTE,
    ]),
    table("stock_movements", BigSerial, 200, &[
        parent("stock_level_id", "stock_levels"), time("moved_at"), count("quantity", 120), flag("inward"), NOTE,
    ]),
    table("purchase_orders", Serial, 30, &[
        REGION, parent("yard_id", "yards"), code("PO"), refers("supplier_id", "suppliers"), time("ordered_at"),
        measure("total", 5200.0, 1600.0, 2), choice("status", "status"), NOTE,
    ]),
    table("purchase_lines", BigSerial, 90, &[
        parent("order_id", "purchase_orders"), refers("part_id", "parts"), due("wanted_on"), count("quantity", 200),
        measure("price", 180.0, 55.0, 2), NOTE,
    ]),
];

const REGION: Column = Column {
    name: "region_id",
    kind: Kind::Region,
};
const NAME: Column = Column {
    name: "name",
    kind: Kind::Name,
};
const NOTE: Column = Column {
    name: "note",
    kind: Kind::Note,
};
const POSITION: Column = Column {
    name: "location",
    kind: Kind::Position,
};
const READOUT: Column = Column {
    name: "readout",
    kind: Kind::Readout,
};

const fn table(name: &'static str, key: Key, weight: u64, columns: &'static [Column]) -> Table {
    Table {
        name,
        key,
        weight,
        columns,
    }
}

const fn code(prefix: &'static str) -> Column {
    Column {
        name: "code",
        kind: Kind::Code(prefix),
    }
}

const fn parent(name: &'static str, table: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Parent(table),
    }
}

const fn refers(name: &'static str, table: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Reference(table),
    }
}

const fn time(name: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Time,
    }
}

const fn due(name: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Due,
    }
}

const fn measure(name: &'static str, mean: f64, deviation: f64, scale: usize) -> Column {
    Column {
        name,
        kind: Kind::Measure {
            mean,
            deviation,
            scale,
        },
    }
}

const fn count(name: &'static str, most: u32) -> Column {
    Column {
        name,
        kind: Kind::Count(most),
    }
}

const fn flag(name: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Flag,
    }
}

const fn choice(name: &'static str, enum_name: &'static str) -> Column {
    Column {
        name,
        kind: Kind::Choice(enum_name),
    }
}
