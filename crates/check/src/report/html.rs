//! The report as one page.

impl super::Report {
    /// One self-contained page.
    pub fn to_html(&self) -> String {
        format!("<!doctype html><pre>{}</pre>", self.to_string().replace('&', "&amp;").replace('<', "&lt;"))
    }
}
