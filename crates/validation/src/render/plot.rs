//! Both simulators' slowdowns by percentile, with a panel for each scheme.

use fabric_measure::Samples;
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::Agreement;

const PANEL: (u32, u32) = (250, 250);
const THEIRS: RGBColor = RGBColor(245, 190, 110);
const OURS: RGBColor = RGBColor(0, 80, 160);
const GRID: RGBColor = RGBColor(230, 230, 230);
/// Points on each curve: one for every half percentile.
const POINTS: u32 = 200;

type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

/// An SVG for the schemes of one case.
pub(super) fn slowdowns(case: &[Agreement]) -> String {
    let mut svg = String::new();
    let backend = SVGBackend::with_string(&mut svg, (PANEL.0 * case.len() as u32, PANEL.1));
    draw_case(backend.into_drawing_area(), case).expect("drawing into a string cannot fail");
    svg
}

fn draw_case(area: DrawingArea<SVGBackend<'_>, Shift>, case: &[Agreement]) -> Drawn {
    area.fill(&WHITE)?;
    for (panel, agreement) in area.split_evenly((1, case.len())).iter().zip(case) {
        draw_scheme(panel, agreement)?;
    }
    area.present()
}

fn draw_scheme(panel: &DrawingArea<SVGBackend<'_>, Shift>, agreement: &Agreement) -> Drawn {
    let all = agreement.our_slowdowns.iter().chain([&agreement.their_slowdowns]);
    let highest = all.flat_map(curve).map(|(_, slowdown)| slowdown).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(panel)
        .caption(&agreement.scheme, ("sans-serif", 17))
        .margin(8)
        .x_label_area_size(36)
        .y_label_area_size(48)
        .build_cartesian_2d(0.0..100.0, (0.8..highest * 10.0).log_scale())?;
    (chart.configure_mesh())
        .x_desc("percentile of flows")
        .y_desc("slowdown")
        .label_style(("sans-serif", 13))
        .x_labels(6)
        .y_labels(6)
        .x_label_formatter(&|percent| format!("{percent}"))
        .y_label_formatter(&|slowdown| format!("{slowdown}"))
        .max_light_lines(0)
        .bold_line_style(GRID)
        .draw()?;

    let theirs = [("HPCC ns-3", THEIRS.stroke_width(6), &agreement.their_slowdowns)];
    let ours = agreement.our_slowdowns.iter().map(|seed| ("ours", OURS.stroke_width(1), seed));
    for (position, (name, style, slowdowns)) in theirs.into_iter().chain(ours).enumerate() {
        let series = chart.draw_series(LineSeries::new(curve(slowdowns), style))?;
        // Further seeds look like the first.
        if position < 2 {
            series.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
        }
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 13)).draw()
}

/// It stops short of the very slowest of many flows, which would flatten all the rest.
fn curve(slowdowns: &Samples<f64>) -> impl Iterator<Item = (f64, f64)> {
    let percents = (0..POINTS).map(|point| f64::from(point) * 100.0 / f64::from(POINTS));
    let points = percents.filter_map(|percent| Some((percent, slowdowns.percentile(percent)?)));
    points.filter(|(_, slowdown)| slowdown.is_finite())
}
