//! The report of one replay: a single HTML page that needs no network, with its plots drawn in SVG.

use plotters::prelude::*;

use crate::{Config, Outcome, Sample};

const BLUE: RGBColor = RGBColor(0x1f, 0x6f, 0xc4);
const GREY: RGBColor = RGBColor(0x88, 0x88, 0x88);
const RED: RGBColor = RGBColor(0xc4, 0x3c, 0x2f);
const STYLE: &str =
    "body { font: 15px/1.5 sans-serif; max-width: 860px; margin: 2em auto; color: #222 }
h2 { font-size: 17px; margin: 1.2em 0 0 } svg { width: 100%; height: auto }
pre { background: #f4f5f7; padding: 1em; white-space: pre-wrap } span { margin-right: 1.5em }";

struct Line {
    name: &'static str,
    colour: RGBColor,
    values: Vec<f64>,
}

/// The whole page. `verdict` and `figures` are the text that the command prints.
pub fn page(
    trace: &str,
    config: &Config,
    outcome: &Outcome,
    verdict: &str,
    figures: &str,
) -> anyhow::Result<String> {
    let line = |name, colour, value: &dyn Fn(&Sample) -> f64| Line {
        name,
        colour,
        values: outcome.timeline.iter().map(value).collect(),
    };
    let fanout = vec![
        line("hashing", GREY, &|sample| sample.fanout_hashed),
        line("this run", BLUE, &|sample| sample.fanout),
    ];
    let moves = vec![
        line("budget", RED, &|_| config.move_budget_items() as f64),
        line("spent on moves and copies", BLUE, &|sample| sample.permits_last_minute as f64),
    ];
    let mut load = vec![
        line("mean server", GREY, &|sample| sample.mean_server_reads),
        line("busiest server of each moment", BLUE, &|sample| sample.busiest_server_reads),
    ];
    load.extend(
        config
            .read_limit
            .items_per_second()
            .map(|limit| line("read limit", RED, &|_| limit as f64)),
    );

    let seconds: Vec<_> = outcome.timeline.iter().map(|sample| sample.seconds).collect();
    let plots = [
        plot("Servers touched by a query", &seconds, &fanout)?,
        plot("Permits in the last minute", &seconds, &moves)?,
        plot("Items served a second", &seconds, &load)?,
    ];
    let (trace, policy) = (escape(trace), serde_json::to_string(&config.policy)?);
    Ok(format!(
        "<!doctype html><html lang=en><meta charset=utf-8><title>Huddle: {trace}</title>
<style>{STYLE}</style><h1>Huddle on {trace}</h1>
<p><strong>{}</strong></p>
<p>{} queries on simulated servers, with the policy {policy}.</p><pre>{}</pre>{}</html>\n",
        escape(verdict),
        outcome.queries,
        escape(figures),
        plots.concat()
    ))
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}

fn plot(title: &str, seconds: &[f64], lines: &[Line]) -> anyhow::Result<String> {
    let end = seconds.last().copied().unwrap_or(1.0);
    let (unit, unit_seconds) = if end > 600.0 { ("minutes", 60.0) } else { ("seconds", 1.0) };
    let top =
        lines.iter().flat_map(|line| &line.values).fold(1.0, |top: f64, &value| top.max(value));
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (860, 220)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(12)
            .x_label_area_size(36)
            .y_label_area_size(56)
            .build_cartesian_2d(0.0..end / unit_seconds, 0.0..top * 1.08)?;
        chart
            .configure_mesh()
            .x_desc(unit)
            .y_labels(6)
            .x_label_formatter(&short)
            .y_label_formatter(&short)
            .label_style(("sans-serif", 15))
            .max_light_lines(0)
            .bold_line_style(GREY.mix(0.2))
            .draw()?;
        for line in lines {
            let points =
                seconds.iter().map(|at| at / unit_seconds).zip(line.values.iter().copied());
            chart.draw_series(LineSeries::new(points, line.colour.stroke_width(2)))?;
        }
        area.present()?;
    }
    let keys = lines.iter().map(|Line { name, colour: RGBColor(red, green, blue), .. }| {
        format!("<span style=\"color: rgb({red},{green},{blue})\">&#9632; {name}</span>")
    });
    Ok(format!("\n<h2>{title}</h2>{}{svg}", keys.collect::<String>()))
}

/// A tick's label, without the noise that adding up floats leaves.
fn short(value: &f64) -> String {
    ((value * 1e6).round() / 1e6).to_string()
}
