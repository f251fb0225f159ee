package limits

// TopRows bounds each list of the busiest services, roots and carriers.
const TopRows = 50
