//! What all pages share: one file with its styles, its scripts and its data inside.

use std::sync::LazyLock;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde::Serialize;

use super::theme;

/// The browser itself then refuses every request, whatever a label or the library may ask for.
const POLICY: &str = "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; \
                      img-src data: blob:";

const STYLES: [&str; 4] = [
    include_str!("../../web/page.css"),
    include_str!("../../web/report.css"),
    include_str!("../../web/sheet.css"),
    include_str!("../../web/pause-map.css"),
];

static PLOTLY: LazyLock<String> = LazyLock::new(plotly_script);

/// Does the part of making a page that need not wait for what the page says.
pub fn prepare() {
    LazyLock::force(&PLOTLY);
}

/// A whole page. `scripts` run in order, and find `data` under that name.
pub fn document(
    title: &str,
    headline: &str,
    schemes: &[&str],
    body: &Markup,
    data: &impl Serialize,
    scripts: &[&str],
) -> String {
    let json = serde_json::to_string(data).expect("a page's data is lists, names and numbers");
    let body = html! {
        (body)
        // A script element ends at the first `</script`, even inside a string.
        script #data type="application/json" { (PreEscaped(json.replace('<', "\\u003c"))) }
        (PreEscaped(&*PLOTLY))
        script { (PreEscaped(include_str!("../../web/plots.js"))) }
        @for code in scripts { script { (PreEscaped(code)) } }
        script { "drawAll();" }
    };
    frame(title, headline, &super::colours::style(schemes), html! { body { (body) } })
}

/// A whole page that has no plots, and so does without their library of several MB.
pub fn text_document(title: &str, headline: &str, body: &Markup) -> String {
    frame(title, headline, "", html! { body aria-busy="false" { (body) } })
}

fn frame(title: &str, headline: &str, own_style: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="description" content=(headline);
                meta http-equiv="Content-Security-Policy" content=(POLICY);
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) " · fabric-bench" }
                link rel="icon" href="data:,";
                script { (PreEscaped(theme::SCRIPT)) }
                style { (PreEscaped(theme::STYLES)) @for sheet in STYLES { (PreEscaped(sheet)) } (own_style) }
            }
            (body)
        }
    };
    page.into_string()
}

/// The answer of a report, of advice or of a sweep in a sentence or two, given the start of its page.
/// It is at the very start, so that a listing need not read megabytes to show it.
pub fn headline_of_page(start: &str) -> Option<String> {
    let (_, rest) = start.split_once(r#"<meta name="description" content=""#)?;
    let (escaped, _) = rest.split_once('"')?;
    let entities = [("&lt;", "<"), ("&gt;", ">"), ("&quot;", "\""), ("&amp;", "&")];
    let text = entities.iter().fold(escaped.to_owned(), |text, (from, to)| text.replace(from, to));
    Some(text).filter(|text| !text.is_empty())
}

/// Gives a `page` that a server shows a link to that server's lists. If it is a sweep's page, and the address of each
/// of its runs is `runs_at` followed by the run's key, its rows link to their runs too.
pub fn linked_to_site(page: &str, runs_at: Option<&str>) -> String {
    const LINKS: &str = r#"<div class="links">"#;
    let link =
        html! { (PreEscaped(LINKS)) a #site href="/" data-runs-at=[runs_at] { "← All results" } };
    page.replacen(LINKS, &link.0, 1)
}

/// The crate follows plotly.js with 2 MB of MathJax, for which no page has a use.
fn plotly_script() -> String {
    const END: &str = "</script>";
    let mut scripts = plotly::Plot::offline_js_sources();
    scripts.truncate(scripts.find(END).map_or(usize::MAX, |at| at + END.len()));
    scripts
}

/// A scheme's label after a dot of its colour. `place` is among the page's schemes.
pub fn scheme(place: usize, label: &str) -> Markup {
    html! { span.scheme style={ "--scheme: var(--scheme-" (place) ")" } { (label) } }
}

/// The bar that stays at the top: links to sections, and a switch for each scheme.
pub fn navigation(sections: &[(&str, &str)], schemes: &[&str]) -> Markup {
    html! {
        nav {
            div.links { @for (id, name) in sections { a href={ "#" (id) } { (name) } } }
            div #shown title="Show or hide a scheme in every plot" {
                @for (place, label) in schemes.iter().enumerate() {
                    label { input type="checkbox" value=(place) checked; (scheme(place, label)) }
                }
                (theme::button())
            }
        }
    }
}
