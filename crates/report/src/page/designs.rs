//! The report on several designs, which links to the report of each.

use fabric_verdict::DesignVerdict;
use itertools::Itertools;
use maud::html;

use super::document::text_document;
use super::sheet::{self, prose};
use super::theme;

/// The verdict as a web page, for the folder that holds the designs' folders.
pub fn designs_html(verdict: &DesignVerdict) -> String {
    let title = verdict.designs.iter().map(|design| &design.name).join(" or ");
    let body = html! {
        nav { div.links { a href="#top" { "Designs" } } (theme::button()) }
        main { div.sheet {
            (sheet::header("designs", &title, "These fabrics carry the same load, and have the same requirements."))
            h2 { "What to choose" }
            div.verdict { p { (verdict.answer) } }
            table {
                thead { tr {
                    th { "Design" }
                    @for design in &verdict.designs {
                        th { a href={ (design.name) "/report.html" } { (design.name) } }
                    }
                } }
                tbody {
                    @for row in verdict.table().iter().skip(1) {
                        tr { th scope="row" { (row[0]) } @for cell in &row[1..] { td { (cell) } } }
                    }
                }
            }
            ul { @for note in &verdict.notes { li { (prose(note)) } } }
            h2 { "The schemes of each design" }
            ul { @for design in &verdict.designs { li { (design.name) ": " (prose(&design.verdict.headline())) } } }
        } }
    };
    text_document(&title, &verdict.answer, &body)
}
