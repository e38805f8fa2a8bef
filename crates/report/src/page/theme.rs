//! The light and the dark theme, which reports share with the pages of `serve` and of a cluster.

use maud::{Markup, html};

/// The colours of both themes, as CSS variables.
pub const STYLES: &str =
    concat!(include_str!("../../web/theme.css"), include_str!("../../web/differences.css"));

/// Applies the theme of the system or of the reader's choice. It belongs in a page's head.
pub const SCRIPT: &str = include_str!("../../web/theme.js");

/// The button that switches between the themes.
pub fn button() -> Markup {
    html! { button #theme type="button" title="Switch between the light and the dark theme" { "◐ Theme" } }
}
