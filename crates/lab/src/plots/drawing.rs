//! Draws a plot: a dot for every run, the worse ones too, and a line through the medians.

use std::path::Path;

use anyhow::Result;
use plotters::prelude::*;

use super::Layout;
use super::figures::Run;

const COLOURS: [RGBColor; 3] = [
    RGBColor(0, 90, 181),
    RGBColor(220, 120, 0),
    RGBColor(0, 140, 100),
];
const FONT: &str = "sans-serif";

/// `runs` are in order of size, and there is at least one.
pub(super) fn draw(folder: &Path, layout: &Layout, runs: &[Run]) -> Result<()> {
    let path = folder.join(layout.file).with_extension("svg");
    let area = SVGBackend::new(&path, (720, 420)).into_drawing_area();
    area.fill(&WHITE)?;
    let widest = runs[runs.len() - 1].size as f64 * 1.04;
    let longest = runs
        .iter()
        .flat_map(|run| &run.seconds)
        .fold(layout.target, |most, seconds| most.max(*seconds));
    let mut chart = ChartBuilder::on(&area)
        .caption(layout.title, (FONT, 20))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(50)
        .build_cartesian_2d(0.0..widest, 0.0..longest * 1.5)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style((FONT, 15))
        .x_desc(layout.varied)
        .x_label_formatter(&|size| short(*size))
        .y_desc("seconds")
        .y_label_formatter(&|seconds| format!("{seconds}"))
        .draw()?;

    let key = |style: ShapeStyle| move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
    for (index, (name, colour)) in layout.figures.iter().zip(COLOURS).enumerate() {
        let medians = runs
            .chunk_by(|one, other| one.size == other.size)
            .map(|same| {
                let mut seconds = Vec::from_iter(same.iter().map(|run| run.seconds[index]));
                seconds.sort_by(f64::total_cmp);
                (
                    same[0].size as f64,
                    seconds[seconds.len() / 2].midpoint(seconds[(seconds.len() - 1) / 2]),
                )
            });
        let line = colour.stroke_width(2);
        chart
            .draw_series(LineSeries::new(medians, line))?
            .label(*name)
            .legend(key(line));
        chart
            .draw_series(runs.iter().map(|run| {
                Circle::new((run.size as f64, run.seconds[index]), 3, colour.filled())
            }))?;
    }
    let target = LineSeries::new([(0.0, layout.target), (widest, layout.target)], RED);
    chart
        .draw_series(target)?
        .label("target at full size")
        .legend(key(RED.into()));
    let mut legend = chart.configure_series_labels();
    legend
        .position(SeriesLabelPosition::UpperLeft)
        .label_font((FONT, 15))
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}

fn short(size: f64) -> String {
    match size {
        1e6.. => format!("{}M", size / 1e6),
        1e4.. => format!("{}k", size / 1e3),
        _ => format!("{size}"),
    }
}
