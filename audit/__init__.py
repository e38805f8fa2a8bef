"""An audit of fabric-bench from outside. audit/README.md says what it checks, and how."""
